package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/rolecheck"
	"harborline.example/voltmesh/internal/lab/search"
)

func searchCommand() *cobra.Command {
	var from, seeds uint64
	var workers, groups int
	var aim search.Aim
	var shrink, trace, unasked bool
	cmd := &cobra.Command{
		Use:   "search",
		Short: "Put small simulated networks through random faults, and judge each",
		Args:  takes(cobra.NoArgs),
		RunE: func(cmd *cobra.Command, _ []string) error {
			// Each network is small and soon garbage, so the collector would otherwise run all the time.
			defer debug.SetGCPercent(debug.SetGCPercent(1000))
			out, sum := cmd.OutOrStdout(), searchTotals{failed: map[report.Harm][]uint64{}, limits: map[report.Limit][]uint64{}}
			draw := func(seed uint64) search.Trial {
				t := search.NewTrial(seed, aim)
				t.Unasked, t.Groups = unasked, cmp.Or(groups, t.Groups)
				return t
			}
			search.Trials(from, seeds, draw, workers, func(r search.Result) {
				sum.add(r)
				if len(r.Problems) > 0 {
					fmt.Fprintln(out, r)
				}
				if len(r.Problems) > 0 && shrink {
					r = search.Shrink(r)
					fmt.Fprintf(out, "It shrinks to %s\n", r)
				}
				if trace {
					fmt.Fprint(out, r.Trace())
				} else if len(r.Problems) > 0 && shrink {
					fmt.Fprint(out, r.Story())
				}
			})
			failed := sum.print(out)
			if len(failed) == 0 {
				but := ""
				if len(sum.limits) > 0 {
					but = ", but for the limits above"
				}
				fmt.Fprintf(out, "PASS: %d seeds from %d broke no promise%s.\n", seeds, from, but)
				return nil
			}
			same := aim.String()
			if groups != 0 {
				same += fmt.Sprint(" --groups ", groups)
			}
			if unasked {
				same += " --unasked"
			}
			fmt.Fprintf(out, "FAIL: %d of %d seeds. To study one: voltmesh-lab search --aim %s --from %d --seeds 1 --shrink --trace\n",
				len(failed), seeds, same, failed[0])
			return errFailed
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&seeds, "seeds", 1000, "how many seeds to run")
	flags.Uint64Var(&from, "from", 1, "the first `seed`")
	flags.TextVar(&aim, "aim", search.AtAll, "the `part` to be hardest on: network, mail, history, limits, all of those in turn, links, disks, friends, alerts, couriers, apps, flood, roles or office")
	flags.IntVar(&workers, "workers", runtime.GOMAXPROCS(0), "seeds to run at once, which never affects a result")
	addUnaskedFlag(cmd, &unasked)
	addGroupsFlag(cmd, &groups)
	flags.BoolVar(&shrink, "shrink", false, "cut each failure down to the faults and rows that it needs, and list those")
	flags.BoolVar(&trace, "trace", false, "list each seed's faults and rows, with all that its clients were told and its nodes logged")
	return cmd
}

// seedsOfALimit is how many are named for each.
const seedsOfALimit = 10

type searchTotals struct {
	failed                                               map[report.Harm][]uint64 // each seed under its worst
	faults, accepted, delivered, unknown, erased, exempt int
	limits                                               map[report.Limit][]uint64 // the seeds that met each
	roles                                                rolecheck.Counts
}

func (t *searchTotals) add(result search.Result) {
	t.faults += len(result.Faults)
	t.roles.Add(result.Roles)
	if len(result.Problems) > 0 {
		worst := result.Problems[0].Harm
		t.failed[worst] = append(t.failed[worst], result.Seed)
	}
	if r := result.Report; r != nil {
		t.accepted += r.Accepted
		t.delivered += r.Delivered
		t.unknown += r.Unknown
		t.erased += r.Erased
		t.exempt += r.Exempt
		for _, limit := range r.LimitsMet() {
			t.limits[limit] = append(t.limits[limit], result.Seed)
		}
	}
}

// print returns the seeds that failed, the worst first.
func (t *searchTotals) print(out io.Writer) (failed []uint64) {
	fmt.Fprintf(out, "%d faults; %d messages accepted, %d delivered, %d unknown, %d erased, %d excused by overload\n",
		t.faults, t.accepted, t.delivered, t.unknown, t.erased, t.exempt)
	if t.roles.Accepted > 0 {
		fmt.Fprintln(out, t.roles)
	}
	for _, limit := range slices.Sorted(maps.Keys(t.limits)) {
		seeds := slices.Sorted(slices.Values(t.limits[limit]))
		fmt.Fprintf(out, "Limit %s: met by %d, such as %s\n", limit, len(seeds), strings.Trim(fmt.Sprint(seeds[:min(len(seeds), seedsOfALimit)]), "[]"))
	}
	for _, harm := range report.Harms {
		fmt.Fprintf(out, "%-12s %s\n", harm, listSeeds(t.failed[harm]))
		failed = append(failed, slices.Sorted(slices.Values(t.failed[harm]))...)
	}
	return failed
}

// listSeeds gives their number, and then each in order.
func listSeeds(seeds []uint64) string {
	if len(seeds) == 0 {
		return "0"
	}
	return fmt.Sprintf("%d: %s", len(seeds), strings.Trim(fmt.Sprint(slices.Sorted(slices.Values(seeds))), "[]"))
}

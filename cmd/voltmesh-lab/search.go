package main

import (
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/search"
)

func searchCommand() *cobra.Command {
	var from, seeds uint64
	var workers int
	var shrink bool
	cmd := &cobra.Command{
		Use:   "search",
		Short: "Put small simulated networks through random faults, and judge each",
		Args:  takes(cobra.NoArgs),
		RunE: func(cmd *cobra.Command, _ []string) error {
			// Each network is small and soon garbage, so the collector would otherwise run all the time.
			defer debug.SetGCPercent(debug.SetGCPercent(1000))
			out, sum := cmd.OutOrStdout(), searchTotals{kinds: map[string]int{}, dilemmas: map[string]int{}}
			search.Seeds(from, seeds, workers, func(r search.Result) {
				if sum.add(r); len(r.Problems) == 0 {
					return
				}
				fmt.Fprintln(out, r)
				if shrink {
					small := search.Shrink(r)
					fmt.Fprintf(out, "It shrinks to this:\n%s%s\n", small.Story(), small)
				}
			})
			fmt.Fprintf(out, "%d faults; %d messages accepted, %d delivered, %d unknown, %d erased, %d excused by overload\n",
				sum.faults, sum.accepted, sum.delivered, sum.unknown, sum.erased, sum.exempt)
			fmt.Fprint(out, "Counted apart:")
			for _, key := range check.Dilemmas {
				fmt.Fprintf(out, " %s %d", key, sum.dilemmas[key])
			}
			fmt.Fprintln(out)
			if len(sum.failed) == 0 {
				fmt.Fprintf(out, "PASS: %d seeds from %d broke no promise.\n", seeds, from)
				return nil
			}
			for _, kind := range slices.Sorted(maps.Keys(sum.kinds)) {
				fmt.Fprintf(out, "%s in %d\n", kind, sum.kinds[kind])
			}
			fmt.Fprintf(out, "FAIL: %d of %d seeds. To repeat one: voltmesh-lab search --from %d --seeds 1 --shrink\n",
				len(sum.failed), seeds, slices.Min(sum.failed))
			return errFailed
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&seeds, "seeds", 1000, "how many seeds to run")
	flags.Uint64Var(&from, "from", 1, "the first `seed`")
	flags.IntVar(&workers, "workers", runtime.GOMAXPROCS(0), "seeds to run at once, which never affects a result")
	flags.BoolVar(&shrink, "shrink", false, "cut each failure down to the faults and rows that it needs, and list those")
	return cmd
}

type searchTotals struct {
	failed                                               []uint64
	kinds                                                map[string]int // seeds with each kind of problem
	dilemmas                                             map[string]int
	faults, accepted, delivered, unknown, erased, exempt int
}

func (t *searchTotals) add(result search.Result) {
	t.faults += len(result.Faults)
	if len(result.Problems) > 0 {
		t.failed = append(t.failed, result.Seed)
	}
	for _, p := range result.Problems {
		t.kinds[p.Kind]++
	}
	if r := result.Report; r != nil {
		t.accepted += r.Accepted
		t.delivered += r.Delivered
		t.unknown += r.Unknown
		t.erased += r.Erased
		t.exempt += r.Exempt
		for _, key := range check.Dilemmas {
			t.dilemmas[key] += int(r.Counts[key])
		}
	}
}

// Command voltmesh-audit checks Voltmesh's promises from outside, on real processes. internal/lab/audit/README.md describes it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/audit"
	"harborline.example/voltmesh/internal/lab/audit/judge"
	"harborline.example/voltmesh/internal/lab/audit/record"
)

// Clients that are this late suggest that the nodes were as well.
const starved = 250 * time.Millisecond

var errBroken = errors.New("a promise was broken")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command().ExecuteContext(ctx)
	if stop(); errors.Is(err, errBroken) {
		os.Exit(1)
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "voltmesh-audit:", err)
		os.Exit(2)
	}
}

func command() *cobra.Command {
	var round audit.Round
	var examples uint
	cmd := &cobra.Command{
		Use:   "voltmesh-audit [RECORD...]",
		Short: "Record what clients see while real nodes fail under load, and check it against the promises",
		Long: "Record what clients see while real nodes fail under load, and check it against the promises.\n" +
			"Given saved records, it only judges those.\n\n" +
			"The exit status is 1 if a promise was broken, and 2 if the audit could not be carried out.",
		SilenceErrors: true,
		SilenceUsage:  true,
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			var records []*record.Network
			if len(paths) == 0 {
				cmd.PrintErrf("Playing %v with seed %d.\n", round.Networks, round.Seed)
				records, err = round.Play(cmd.Context())
			}
			for _, path := range paths {
				n, err := record.Load(path)
				if err != nil {
					return err
				}
				records = append(records, n)
			}
			return judgeAll(cmd, records, int(min(examples, 1<<20)), err)
		},
	}
	self, _ := os.Executable() // without it, the default is the current folder
	cmd.Flags().Uint64Var(&round.Seed, "seed", 1, "decides the graphs, the faults and the letters")
	cmd.Flags().StringSliceVar(&round.Networks, "networks", audit.Networks, "which to play, all at once")
	cmd.Flags().StringVar(&round.Programs, "programs", filepath.Dir(self), "the `folder` that holds voltmesh and voltmesh-lab")
	cmd.Flags().StringVar(&round.Out, "out", "", "a new `folder` in which to leave each network's record, scenario and log")
	cmd.Flags().UintVar(&examples, "examples", 2, "how many cases of each broken check to show")
	return cmd
}

// judgeAll prints a verdict on the records, even if some networks could not be played.
func judgeAll(cmd *cobra.Command, records []*record.Network, examples int, unplayed error) error {
	out, broken, apart := cmd.OutOrStdout(), judge.Tally{}, 0
	for _, n := range records {
		result := judge.Judge(n)
		broken.Add(result)
		apart += len(result.Apart)
		fmt.Fprintf(out, "%.20q: %d links, %d faults, %d probes; the clients were at most %d ms late\n%s",
			n.Name, len(n.Links), len(n.Faults), len(n.Probes), n.Lag.Milliseconds(), result.Verdict(examples))
		if n.Lag > starved {
			fmt.Fprintln(out, "  The machine was short of processor time, which makes nodes late too. Play fewer --networks at once.")
		}
	}
	fmt.Fprintf(out, "In all, %s; counted apart: %d\n", broken, apart)
	switch {
	case unplayed != nil:
		return unplayed
	case broken != judge.Tally{}:
		fmt.Fprintln(out, "FAIL")
		return errBroken
	}
	fmt.Fprintf(out, "PASS: all %d checks held.\n", len(judge.Checks))
	return nil
}

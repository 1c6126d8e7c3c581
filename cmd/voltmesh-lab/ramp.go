package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/ramp"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
)

func rampCommand() *cobra.Command {
	var options sim.Options
	var steps ramp.Options
	cmd := &cobra.Command{
		Use:   "ramp SCENARIO",
		Short: "Simulate a scenario whose traffic rises, say what load it held, and judge it",
		Args:  takes(cobra.ExactArgs(1)),
		RunE: func(cmd *cobra.Command, args []string) error {
			if steps.Window < ramp.Prompt || steps.Misses < 1 || steps.Links < 0 {
				return fmt.Errorf("--window must be at least %s, --misses at least 1, and --links at least 0", ramp.Prompt)
			}
			s, err := scenario.Read(args[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Simulating %s.\n", describe(s))
			n, err := sim.FromScenario(s, options)
			if err != nil {
				return err
			}
			result := ramp.Play(n, s, steps)
			out := outputs{preface: func(*report.Report) string { return result.Table() }}
			return out.judge(cmd, result.Scenario, result.History)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&options.Seed, "seed", 1, "the same seed gives the same run")
	flags.IntVar(&options.Workers, "workers", 0, "threads to use, which never affects the result (default: to suit the machine)")
	flags.DurationVar(&steps.Window, "window", 3*time.Second, "the length of a window")
	flags.IntVar(&steps.Misses, "misses", 3, "offer no more after this many windows in a row with a refusal or a p99 of 1 s")
	flags.IntVar(&steps.Links, "links", 0, "print the bytes of this many of each window's fullest links")
	return cmd
}

package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/hours"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func hoursCommand() *cobra.Command {
	var options hours.Options
	var hour time.Duration
	cmd := &cobra.Command{
		Use:   "hours SCENARIO",
		Short: "Measure what arrives within a day when homes are on for a few hours, with and without couriers",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.Read(args[0])
			if err != nil {
				return err
			}
			outage, err := hours.New(s, options)
			if err != nil {
				return err
			}
			words := func(s hours.Shares) string {
				return fmt.Sprintf("%.1f%% with no couriers, %.1f%% with friends, %.1f%% with named ones too", 100*s.Plain, 100*s.Friends, 100*s.Named)
			}
			shares, most := outage.ByPaths()
			fmt.Fprintf(cmd.OutOrStdout(), "By paths alone: %s. No design can pass %.1f%%.\n", words(shares), 100*most)
			if hour <= 0 {
				return nil
			}
			if shares, err = outage.Play(hour); err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "In the simulator: %s.\n", words(shares))
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.Float64Var(&options.Dark, "dark", 0.2, "the `share` of the towns that have no power")
	flags.IntVar(&options.Hours, "hours", 4, "for which each of their homes is on")
	flags.IntVar(&options.Letters, "letters", 2000, "between such homes")
	flags.IntVar(&options.Named, "named", 1, "each home names so many of the nearest nodes that stay on")
	flags.Uint64Var(&options.Seed, "seed", 1, "decides the hours and the letters")
	flags.DurationVar(&hour, "simulate", 0, "also run whole nodes, with this `time` standing for an hour, such as 2m")
	return cmd
}

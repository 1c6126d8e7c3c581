package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func genCommand() *cobra.Command {
	var options gen.Options
	var out, links string
	var radios radiosFlags
	cmd := &cobra.Command{
		Use:   "gen --out DIR [--nodes N | --links FILE]",
		Short: "Write a scenario: a coast of towns or your own graph, with traffic and weather",
		Args:  takes(cobra.NoArgs),
		RunE: func(cmd *cobra.Command, _ []string) error {
			var err error
			if options.Radios, err = radios.radios(); err != nil {
				return err
			}
			if options.Radios.Shape != "" {
				unlessGiven(cmd, "weather", &options.Weather, behindRadios.Weather)
				unlessGiven(cmd, "load", &options.Load, behindRadios.Load)
				unlessGiven(cmd, "seconds", &options.Seconds, behindRadios.Seconds)
			}
			s, err := generate(links, options)
			if err == nil {
				err = s.Write(out)
			}
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s: %s.\n", out, describe(s))
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "", "the `folder` to write the scenario in")
	flags.StringVar(&links, "links", "", "take the graph from this links.csv `file`, instead of making a coast")
	flags.BoolVar(&options.NoUplinks, "no-uplinks", false, "make the coast a bare chain of towns")
	addCoastFlags(cmd, &options, gen.Options{Nodes: 1000, Weather: "storm", Load: 1, Seconds: 120})
	flags.Uint64Var(&options.Seed, "seed", 1, "the same seed gives the same scenario")
	radios.add(cmd, "")
	require(cmd, "out")
	cmd.MarkFlagsMutuallyExclusive("links", "radios")
	cmd.MarkFlagsMutuallyExclusive("links", "nodes")
	cmd.MarkFlagsMutuallyExclusive("links", "no-uplinks")
	return cmd
}

// unlessGiven replaces a flag's default.
func unlessGiven[T any](cmd *cobra.Command, flag string, value *T, instead T) {
	if !cmd.Flags().Changed(flag) {
		*value = instead
	}
}

func addCoastFlags(cmd *cobra.Command, options *gen.Options, defaults gen.Options) {
	flags := cmd.Flags()
	flags.IntVar(&options.Nodes, "nodes", defaults.Nodes, "the size of the coast")
	flags.StringVar(&options.Weather, "weather", defaults.Weather, "calm, churn, storm or hurricane")
	flags.Float64Var(&options.Load, "load", defaults.Load, "traffic, as a multiple of 5 messages a minute for each node")
	flags.IntVar(&options.Seconds, "seconds", defaults.Seconds, "how long traffic and weather last")
}

func generate(links string, options gen.Options) (*scenario.Scenario, error) {
	if links == "" {
		return gen.Coast(options)
	}
	graph, err := scenario.ReadLinks(links)
	if err != nil {
		return nil, err
	}
	return gen.OnGraph(graph, options)
}

func describe(s *scenario.Scenario) string {
	return fmt.Sprintf("%d nodes, %d links, %d messages and %d faults in %.0f s",
		len(s.Nodes), len(s.Links), len(s.Traffic), len(s.Faults), s.LastRow().Seconds())
}

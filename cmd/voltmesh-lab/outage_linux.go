package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/fleet"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func outageCommand() *cobra.Command {
	var hosts string
	var indices []int
	var span scenario.Span
	var cut bool
	cmd := &cobra.Command{
		Use:   "outage SCENARIO --hosts FILE --index I --from TIME --to TIME",
		Short: "List an outage of whole machines in a scenario's faults.csv",
		Args:  takes(cobra.ExactArgs(1)),
		RunE: func(cmd *cobra.Command, args []string) error {
			machines, err := fleet.CountHosts(hosts)
			if err != nil {
				return err
			}
			s, err := scenario.Read(args[0])
			if err != nil {
				return err
			}
			add, effect := fleet.Outage, "nodes are now killed"
			if cut {
				add, effect = fleet.CutOff, "links are now cut"
			}
			var count int
			if s.Faults, count, err = add(s, machines, indices, span); err != nil {
				return err
			}
			if err := replaceFaults(s, args[0]); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%d %s from %s to %s.\n", count, effect, span.From, span.To)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&hosts, "hosts", "", "the `file` that run will be given")
	flags.IntSliceVar(&indices, "index", nil, "the `machines` that go down, such as 3 or 0,2")
	flags.DurationVar(&span.From, "from", 0, "when it begins, such as 100s")
	flags.DurationVar(&span.To, "to", 0, "when it ends")
	flags.BoolVar(&cut, "cut", false, "leave their nodes running, and cut their links to all other machines")
	require(cmd, "hosts", "index", "from", "to")
	return cmd
}

// replaceFaults changes faults.csv in one step, and leaves the scenario's other files as they were written.
func replaceFaults(s *scenario.Scenario, dir string) error {
	draft, err := os.MkdirTemp(dir, ".draft-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	s.Traffic = nil
	if err := s.Write(draft); err != nil {
		return err
	}
	return os.Rename(filepath.Join(draft, "faults.csv"), filepath.Join(dir, "faults.csv"))
}

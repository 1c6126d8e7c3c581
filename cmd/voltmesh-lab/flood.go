package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/flood"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func floodCommand() *cobra.Command {
	var name, out string
	var seed uint64
	var urgent bool
	read := func(dir string) (*scenario.Scenario, *flood.Flood, error) {
		s, err := scenario.Read(dir)
		if err != nil {
			return nil, nil, err
		}
		f, err := flood.New(s, name)
		return s, f, err
	}
	add := &cobra.Command{
		Use:   "add SCENARIO --out DIR",
		Short: "Write a copy of a scenario that has a flood",
		Args:  takes(cobra.ExactArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			s, f, err := read(args[0])
			if err != nil {
				return err
			}
			f.Add(seed, urgent)
			return s.Write(out)
		},
	}
	add.Flags().StringVar(&out, "out", "", "the `folder` to write")
	add.Flags().Uint64Var(&seed, "seed", 1, "decides the flood's rows")
	add.Flags().BoolVar(&urgent, "urgent", false, "flooders also send five urgent messages a second in all")
	require(add, "out")
	measure := &cobra.Command{
		Use:   "measure SCENARIO HISTORY...",
		Short: "Say how the flood, a light sender and the bystanders fared",
		Args:  takes(cobra.MinimumNArgs(2)),
		RunE: func(cmd *cobra.Command, args []string) error {
			_, f, err := read(args[0])
			if err != nil {
				return err
			}
			h, err := history.Load(args[1:]...)
			if err != nil {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(f.Measure(h))
		},
	}
	cmd := &cobra.Command{Use: "flood", Short: "Overload a town's two bridges tenfold, or one name"}
	cmd.PersistentFlags().StringVar(&name, "name", "", "everyone floods this `node`, in place of one town flooding all others")
	cmd.AddCommand(add, measure)
	return cmd
}

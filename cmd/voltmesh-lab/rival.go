package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/rival"
)

func rivalCommand() *cobra.Command {
	var out outputs
	var seed uint64
	cmd := &cobra.Command{
		Use:   "rival KIND SCENARIO",
		Short: "Run a scenario on an idealised router with perfect knowledge, and judge it",
		Long: "Run a scenario on an idealised router with perfect knowledge, and judge it. KIND is one of:\n\n" +
			"  least-delay  the path with the least sum of link delays\n" +
			"  priced       the same, with Voltmesh's prices on hot links\n" +
			"  electric     textbook electric routing, with full vectors and no leak",
		Args: takes(cobra.ExactArgs(2)),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := out.prepare(args[1])
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Simulating %s.\n", describe(s))
			h, err := rival.Run(s, rival.Kind(args[0]), seed)
			if err != nil {
				return err
			}
			return out.judge(cmd, s, h)
		},
	}
	out.addFlags(cmd)
	cmd.Flags().Uint64Var(&seed, "seed", 1, "the same seed gives the same report")
	return cmd
}

package main

import (
	"fmt"
	"io"
	"regexp"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/couriermodel"
	"harborline.example/voltmesh/internal/lab/explore"
	"harborline.example/voltmesh/internal/lab/floodmodel"
	"harborline.example/voltmesh/internal/lab/mailmodel"
)

var models = []func(io.Writer, explore.Options) (checked, surprises int){mailmodel.Check, couriermodel.Check, floodmodel.Check}

func modelCommand() *cobra.Command {
	var o explore.Options
	var pattern string
	cmd := &cobra.Command{
		Use:   "model",
		Short: "Check the rules of mail by visiting every state of small systems",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var err error
			o.Match, err = regexp.Compile(pattern)
			if err != nil {
				return fmt.Errorf("--run: %w", err)
			}
			if o.Bits < 16 || o.Bits > 34 {
				return fmt.Errorf("--bits must be from 16 to 34")
			}
			var checked, surprises int
			for _, check := range models {
				n, wrong := check(cmd.OutOrStdout(), o)
				checked, surprises = checked+n, surprises+wrong
			}
			switch {
			case checked == 0:
				return fmt.Errorf("no run's name matches %q", pattern)
			case surprises > 0:
				return errFailed
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&pattern, "run", "^(ok|without|limit)/", "only the runs whose names match")
	flags.IntVar(&o.Bits, "bits", 28, "room for 2^bits states, at 8 bytes each")
	flags.IntVar(&o.Limit, "limit", 30e6, "the most states to search for a shortest counterexample")
	flags.IntVar(&o.Walks, "walks", 0, "so many random runs, in place of the number that a run names")
	flags.BoolVar(&o.Restore, "restore", false, "put the rule back in the runs that are without one")
	return cmd
}

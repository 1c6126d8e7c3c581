//go:build !linux

package main

import (
	"errors"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/thin"
)

func fleetCommands() (commands []*cobra.Command) {
	for _, name := range []string{"demo", "run", "up", "fault"} {
		commands = append(commands, &cobra.Command{
			Use:                name,
			Short:              "Needs Linux",
			DisableFlagParsing: true,
			RunE: func(*cobra.Command, []string) error {
				return errors.New("real processes need Linux; gen, sim and check work here")
			},
		})
	}
	return commands
}

func addProcessFlags(*cobra.Command) func(unasked bool) (start starter, stop func()) {
	return func(bool) (starter, func()) {
		return func(*scenario.Scenario, uint64, *thin.Log) (thin.Network, error) {
			return nil, errors.New("--real needs Linux")
		}, func() {}
	}
}

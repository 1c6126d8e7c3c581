//go:build !linux

package main

import (
	"errors"

	"github.com/spf13/cobra"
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

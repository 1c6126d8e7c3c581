package main

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

// mutedNames waits for the node's mail to open.
func mutedNames(ctx context.Context, c *client.Client) (client.MutedNames, error) {
	return firstCall(true, func() (client.MutedNames, error) { return c.Muted(ctx) })
}

func muteCommand() *cobra.Command {
	return leaf("mute [NAME]", "Keep a name's mail from ringing; with no name, print those that are muted", 0, 1, online(func(ctx context.Context, c *client.Client, args []string) error {
		list, err := mutedNames(ctx, c)
		if err != nil {
			return err
		}
		if len(args) == 1 {
			if _, _, err := mail.ParseAddress(args[0]); err != nil {
				return err
			}
			if err = c.Mute(ctx, args[0]); err == nil {
				note("Its mail still arrives and is counted, but does not ring, even if it is urgent or asks for help.")
			}
			return err
		}
		for _, name := range list.Muted {
			err = errors.Join(err, say("%s", name))
		}
		if list.Partial {
			note("Names that were muted before the disk was lost ring until the node has caught up.")
		}
		return err
	}))
}

func unmuteCommand() *cobra.Command {
	return leaf("unmute NAME", "Let a name's mail ring again", 1, 1, online(func(ctx context.Context, c *client.Client, args []string) error {
		person, node, err := mail.ParseAddress(args[0])
		if err != nil {
			return err
		}
		list, err := mutedNames(ctx, c)
		if err == nil {
			err = c.Unmute(ctx, args[0])
		}
		switch name := mail.Address(person, node); {
		case err != nil:
		case person != "" && slices.Contains(list.Muted, string(node)):
			note(`All of %[1]s is muted, so %[2]s rings only after "voltmesh unmute %[1]s".`, node, name)
		case !slices.Contains(list.Muted, name) && !list.Partial:
			note(`%s was not muted. "voltmesh mute" prints the names that are.`, name)
		}
		return err
	}))
}

package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/client"
)

func exportCommand() *cobra.Command {
	cmd := leaf("export", "Print a dated log of what was sent and received; it frees nothing", 0, 0, online(func(ctx context.Context, c *client.Client, _ []string) error {
		if _, err := mutedNames(ctx, c); err != nil { // it waits for the node's mail to open
			return err
		}
		return c.Export(ctx, os.Stdout)
	}))
	cmd.Flags().Bool("csv", true, "as CSV, which is the only form")
	return cmd
}

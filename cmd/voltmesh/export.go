package main

import (
	"cmp"
	"context"
	"os"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/lists"
)

func exportCommand() *cobra.Command {
	var forExcel bool
	cmd := leaf("export", "Print a dated log of what was sent and received; it frees nothing", 0, 0, online(func(ctx context.Context, c *client.Client, _ []string) error {
		if _, err := mutedNames(ctx, c); err != nil { // it waits for the node's mail to open
			return err
		}
		return cmp.Or(beginTable(forExcel), c.Export(ctx, os.Stdout))
	}))
	cmd.Flags().Bool("csv", true, "as CSV, which is the only form")
	excelFlag(cmd, &forExcel)
	return cmd
}

// excelFlag is no default, since a program would take the mark for a part of the first title.
func excelFlag(cmd *cobra.Command, set *bool) {
	cmd.Flags().BoolVar(set, "excel", false, "print CSV that begins with a byte-order mark, without which a spreadsheet garbles accents")
}

func beginTable(forExcel bool) (err error) {
	if forExcel {
		_, err = os.Stdout.WriteString(lists.ByteOrderMark)
	}
	return err
}

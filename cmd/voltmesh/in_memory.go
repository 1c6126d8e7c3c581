package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/host/folder"
)

const inMemoryVariable = folder.InMemoryVariable

// onlyOnDisk is for a command that makes a node's folder.
func onlyOnDisk(cmd *cobra.Command) *cobra.Command {
	allowed := cmd.Flags().Bool("in-memory", false, "allow a folder that a power cut erases, for a test; so does $"+inMemoryVariable+"=1")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		dir, err := folderOf(cmd)
		if err == nil && !*allowed && os.Getenv(inMemoryVariable) != "1" && folder.InMemory(dir) {
			return fmt.Errorf("%s is in memory, so a power cut would take the node's key and its mail: name a folder on a disk with --dir, or for a test add --in-memory", dir)
		}
		return err
	}
	return cmd
}

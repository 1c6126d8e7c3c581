package main

import (
	"errors"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

func delegateCommand() *cobra.Command {
	var names, out string
	cmd := leaf("delegate VOLUNTEER", "Make a folder that can enroll one set of names, and print the notice", 1, 1, func(_ *cobra.Command, dir string, args []string) error {
		volunteer, err := identity.ParseName(args[0])
		if err != nil {
			return err
		} else if names == "" || out == "" {
			return errors.New("give both --names, such as 'cape-*', and --out, a new folder for the volunteer")
		}
		prefix, err := identity.ParsePrefix(names)
		if err != nil {
			return err
		}
		decree, err := folder.Delegate(dir, volunteer, prefix, out)
		if err != nil {
			return err
		}
		note(`Give the folder %s to the volunteer. It enrolls the names %s with "voltmesh network enroll", and can do nothing else.`, out, prefix)
		note(`Give this notice to "voltmesh announce" at any node. Upgrade all nodes first: earlier releases neither reach those homes nor pass the notice on.`)
		return say("%s", decree)
	})
	cmd.Flags().StringVar(&names, "names", "", "the `SET` of names, such as 'cape-*'")
	cmd.Flags().StringVar(&out, "out", "", "the new `FOLDER` for the volunteer")
	cmd.ValidArgsFunction = cobra.NoFileCompletions
	return cmd
}

func undelegateCommand() *cobra.Command {
	cmd := leaf("undelegate VOLUNTEER", "End a volunteer's right, keep the homes that she has listed, and print the notice", 1, 1, func(_ *cobra.Command, dir string, args []string) error {
		volunteer, err := identity.ParseName(args[0])
		if err != nil {
			return err
		}
		parts, homes, err := folder.Undelegate(dir, volunteer)
		if err != nil {
			return err
		}
		note(`Homes of %s that this notice keeps: %d. It shuts out all her others, once you give it to "voltmesh announce" at any node.`, volunteer, homes)
		note(`If she has more, first run "voltmesh network list --import FILE --withdrawn" and then this command again.`)
		return say("%s", parts)
	})
	cmd.ValidArgsFunction = cobra.NoFileCompletions
	return cmd
}

func rosterCommand() *cobra.Command {
	var file string
	var withdrawn bool
	cmd := leaf("list", "Print the names that are given and not revoked, one a line; or take in a volunteer's list", 0, 0, func(cmd *cobra.Command, dir string, _ []string) error {
		if cmd.Flag("import").Changed {
			return importList(dir, file, withdrawn)
		} else if withdrawn {
			return errors.New("--withdrawn goes with --import")
		}
		lines, err := folder.List(dir)
		for _, line := range lines {
			if err := say("%s", line); err != nil {
				return err
			}
		}
		return err
	})
	cmd.Flags().StringVar(&file, "import", "", "take in the `FILE` that this command has printed in a volunteer's folder, or that has her homes' cards")
	cmd.Flags().BoolVar(&withdrawn, "withdrawn", false, "with --import, take homes of a withdrawn volunteer too")
	return cmd
}

func importList(dir, file string, withdrawn bool) error {
	text, source, err := readRequests(file, nil)
	if err != nil {
		return err
	}
	listed, added, err := folder.Import(dir, source, text, withdrawn)
	if err != nil {
		return err
	}
	note("Homes on the list: %d. New among them: %d.", listed, added)
	if withdrawn {
		note(`Nodes let them in once you run "voltmesh network undelegate" again, and announce what it prints.`)
	}
	return nil
}

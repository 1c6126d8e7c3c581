package main

import (
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/host/folder"
)

// completer chooses what a shell offers for a command's arguments. A first argument NAME is a friend's, unless the
// command gives something a new name.
func completer(use string) cobra.CompletionFunc {
	verb, arguments, _ := strings.Cut(use, " ")
	if !strings.HasPrefix(arguments, "NAME") || verb == "init" || verb == "create" {
		return cobra.NoFileCompletions
	}
	return func(cmd *cobra.Command, args []string, typed string) (names []cobra.Completion, _ cobra.ShellCompDirective) {
		if dir, err := folderOf(cmd); err == nil && len(args) == 0 {
			n, _ := folder.Load(dir)
			for _, f := range n.Friends {
				if name := string(f.Certificate.Name); strings.HasPrefix(name, typed) {
					names = append(names, name)
				}
			}
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

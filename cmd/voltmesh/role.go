package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

func roleCommand() *cobra.Command {
	var end bool
	cmd := leaf("role [ROLE MEMBER...]", "Give a name to an ordered list of nodes, and print the notice; or list the roles", 0, anyNumber, func(_ *cobra.Command, dir string, args []string) error {
		var names []identity.Name
		for arg := range strings.FieldsSeq(strings.ReplaceAll(strings.Join(args, " "), ",", " ")) {
			name, err := identity.ParseName(arg)
			if err != nil {
				return err
			}
			names = append(names, name)
		}
		if len(names) == 0 && !end {
			return listRoles(dir)
		} else if len(names) == 0 || end != (len(names) == 1) {
			return errors.New("give a role and then its members in order, or a role and --none to end it")
		}
		decree, err := folder.SetRole(dir, names[0], names[1:])
		if err != nil {
			return err
		}
		note(`%s, once you give this notice to "voltmesh announce" at any node.`, meaningOfRole(decree))
		note("Nodes of earlier releases can be members, but neither write to a role nor pass its notice on.")
		return say("%s", decree)
	})
	cmd.Flags().BoolVar(&end, "none", false, "end the role; no node can get its name")
	cmd.ValidArgsFunction = cobra.NoFileCompletions
	return cmd
}

func listRoles(dir string) error {
	decrees, err := folder.Roles(dir)
	if err == nil && len(decrees) == 0 {
		note("There are no roles.")
	}
	for _, d := range decrees {
		err = errors.Join(err, say("%s", meaningOfRole(d)))
	}
	return err
}

func meaningOfRole(d identity.Decree) string {
	members := identity.ParseRole(d.Body).Members
	if len(members) == 0 {
		return fmt.Sprintf("The role %s has no members", d.Subject)
	}
	text := fmt.Sprintf("Mail to %s goes to %s", d.Subject, members[0])
	for _, member := range members[1:] {
		text += ", or else " + string(member)
	}
	return text
}

package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

func revokeCommand() *cobra.Command {
	cmd := leaf("revoke NAME", "Take a name from its keys for good, and print the notice", 1, 1, func(_ *cobra.Command, dir string, args []string) error {
		name, err := identity.ParseName(args[0])
		if err != nil {
			return err
		}
		notice, err := folder.Revoke(dir, name)
		if err != nil {
			return err
		}
		note(`Revoked %s. That takes effect once you give this notice to "voltmesh announce" at any other node.`, name)
		return say("%s", notice)
	})
	cmd.ValidArgsFunction = cobra.NoFileCompletions
	return cmd
}

func announceCommand() *cobra.Command {
	return leaf("announce NOTICE", "Spread a notice of the authority, or a certificate that replaces another", 0, anyNumber, func(cmd *cobra.Command, dir string, args []string) error {
		text, err := parsePasted(args, func(text string) (string, error) { return text, nil })
		if err != nil {
			return err
		} else if identity.HasPermit(text) {
			return announcePermit(cmd.Context(), dir, text)
		}
		notice, err := identity.ParseNotice(text)
		if err != nil {
			return err
		}
		n, err := folder.Load(dir)
		if err != nil {
			return err
		}
		if !notice.IssuedBy(n.Membership.Network.Authority) {
			return fmt.Errorf("the notice about %s was not signed by this node's network, %s", notice.Name, n.Membership.Network)
		}
		set, err := n.Announce(dir, notice)
		if err != nil {
			return err
		}
		switch held := set.Of(notice.Name); {
		case !slices.Contains(held, notice):
			note("This node has a later notice about %s, which stands.", notice.Name)
		case len(held) > 1:
			return errors.Join(tellNode(cmd.Context(), dir),
				fmt.Errorf("the authority has given %s to two keys, and neither has it now: replace it once more", notice.Name))
		case notice == n.Membership.Notice:
			note("This is the node's own notice, which it shows to its friends by itself. To learn whether they take it, announce it at one of them.")
		default:
			note("%s %s. %s", notice.Name, either(notice.Revokes(), "is revoked", "has new keys"), spreading(dir))
		}
		return tellNode(cmd.Context(), dir)
	})
}

func spreading(dir string) string {
	return "The notice spreads from this node " + either(folder.Running(dir), "by itself.", "once it runs.")
}

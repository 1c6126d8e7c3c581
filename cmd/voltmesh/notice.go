package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/bulletin"
	"harborline.example/voltmesh/internal/sorts"
)

func revokeCommand() *cobra.Command {
	var reached uint8
	var after int64
	cmd := leaf("revoke NAME", "Take a name from its keys for good, and print the notice", 1, 1, func(_ *cobra.Command, dir string, args []string) error {
		name, err := identity.ParseName(args[0])
		if err != nil {
			return err
		}
		if reached > identity.LastGeneration {
			return fmt.Errorf("--generation is at most %d", identity.LastGeneration)
		}
		notice, err := folder.Revoke(dir, name, identity.Generation(reached), uint64(max(after, 0)))
		if err != nil {
			return err
		}
		note(`Revoked %s. That takes effect once you give this notice to "voltmesh announce" at any other node.`, name)
		return say("%s", notice)
	})
	cmd.Flags().Uint8Var(&reached, "generation", 0, "after a restore of the authority, the `NUMBER` that a node asks for")
	cmd.Flags().Int64Var(&after, "after", 0, "with --generation, the second `NUMBER` if the node gives one")
	cmd.ValidArgsFunction = cobra.NoFileCompletions
	return cmd
}

func announceCommand() *cobra.Command {
	return leaf("announce NOTICE", "Spread notices of the authority, and certificates that replace others", 0, anyNumber, func(cmd *cobra.Command, dir string, args []string) error {
		all, err := parsePasted(args, identity.ParseAnnouncement)
		if err != nil {
			return err
		}
		n, err := folder.Load(dir)
		if err == nil {
			err = checkSigned(all, n.Membership.Network)
		}
		if err == nil {
			err = checkAgainstNode(cmd.Context(), n, dir, all)
		}
		if err != nil {
			return err
		}
		for _, line := range all.Remains {
			note("Line %d was skipped. If it is a part of a notice, copy all of that again.", line)
		}
		latest := identity.NewNotices(n.Membership.Network.Authority)
		for _, notice := range all.Notices {
			latest.Add(notice) // each is genuine, and a text has fewer than a set takes
		}
		dropsFriend := slices.ContainsFunc(latest.Names(), func(name identity.Name) bool { return friendAnswers(cmd.Context(), dir, name) })
		for _, notice := range latest.All() {
			err = errors.Join(err, announceNotice(n, dir, notice))
		}
		if len(all.Decrees) > 0 {
			err = errors.Join(err, announceDecrees(n, dir, all.Decrees))
		}
		sorts.By(all.Permits, func(a, b identity.Permit) int { return cmp.Compare(a.Serial, b.Serial) })
		for _, permit := range all.Permits {
			err = errors.Join(err, announcePermit(cmd.Context(), n, dir, permit))
		}
		switch err = errors.Join(err, tellNode(cmd.Context(), dir)); {
		case err != nil:
		case slices.ContainsFunc(latest.Names(), latest.Revoked) && !isLinked(cmd.Context(), dir):
			return errUnchecked
		case dropsFriend && !isLinked(cmd.Context(), dir):
			return errors.New("the notice is in force at this node, but shuts out its only connected friend" + spreadRemedy)
		case slices.ContainsFunc(all.Decrees, func(d identity.Decree) bool { return d.Kind == identity.WithdrawalDecree }):
			return checkSpreads(cmd.Context(), n, dir)
		}
		return err
	})
}

// Only the notices that a node has heard can show that a restored authority has forgotten keys which overrule a revocation.
// A replacement needs no such check: its new node cannot link if it is overruled, and its status gives the remedy.
var errUnchecked = errors.New("the notice is stored and in force at this node, but could not be checked, as no friend is connected. " +
	"If the authority was ever restored from a backup, keys that it has forgotten may overrule it: announce it again at a node that is connected")

func checkSigned(all identity.Announcement, network identity.Network) error {
	for _, notice := range all.Notices {
		if !notice.IssuedBy(network.Authority) {
			return fmt.Errorf("the notice about %s was not signed by this node's network, %s", notice.Name, network)
		}
	}
	for _, decree := range all.Decrees {
		if !decree.IssuedBy(network.Authority) {
			return fmt.Errorf("a notice was not signed by this node's network, %s", network)
		}
	}
	for _, permit := range all.Permits {
		if !permit.IssuedBy(network.Authority) {
			return bulletin.ErrForgedPermit
		}
	}
	return nil
}

func announceNotice(n folder.Node, dir string, notice identity.Notice) error {
	set, err := n.Announce(dir, notice)
	if err != nil {
		return err
	}
	then := either(notice.Revokes(), "announce what that prints", "replace the key once more")
	switch held := set.Of(notice.Name); {
	case set.Tied(notice.Name) && (notice.Revokes() || notice.Generation == held[0].Generation):
		return fmt.Errorf("the authority has given %s to two keys, and neither has it now: replace it once more", notice.Name)
	case set.Revoked(notice.Name) && !held[0].Revokes():
		return fmt.Errorf("the authority has gone back to a backup, and forgotten keys of %s. No keys have that name now, except at nodes of earlier releases: %s there, and %s",
			notice.Name, set.Remedy(notice.Name), then)
	case !held[0].Is(notice) && !(notice.Revokes() && held[0].Revokes()):
		return fmt.Errorf("this node has a later notice, which stands: %s %s. If the one that you gave is new, the authority has gone back to a backup: %s there, and %s",
			notice.Name, either(set.Revoked(notice.Name), "is revoked", "has other keys"), set.Remedy(notice.Name), then)
	case notice.Is(n.Membership.Notice):
		note("This is the node's own notice, which it shows to its friends by itself. To learn whether they take it, announce it at one of them.")
	default:
		note("%s %s. %s", notice.Name, either(notice.Revokes(), "is revoked", "has new keys"), spreading(dir))
	}
	return nil
}

func announceDecrees(n folder.Node, dir string, decrees []identity.Decree) error {
	set, err := n.Proclaim(dir, decrees)
	if err != nil {
		return err
	}
	last := ""
	for _, d := range decrees {
		if held := set.Decree(d.Kind, d.Subject); held.Body != d.Body {
			err = errors.Join(err, fmt.Errorf("this node has a later notice, which stands: %s. If the one that you gave is new, %s, and issue it again",
				meaningOf(held, set), folder.SetClockPast(time.UnixMilli(int64(held.Serial)))))
		} else if meaning := meaningOf(d, set); meaning != last { // a withdrawal has many parts
			last = meaning
			note("%s.%s", meaning, either(d.Kind == identity.WithdrawalDecree, "", " "+spreading(dir))) // checkSpreads has the word on that
		}
	}
	return err
}

func meaningOf(d identity.Decree, set *identity.Notices) string {
	if d.Kind == identity.RoleDecree {
		return meaningOfRole(d)
	}
	if d.Kind == identity.HealthDecree {
		return fmt.Sprintf("%s may %sask how nodes are", d.Subject, either(d.Body == "", "not ", ""))
	}
	for _, delegation := range set.Delegations() {
		if its, _ := d.Delegation(); its != delegation && !d.Withdraws(delegation) {
			continue
		} else if set.Withdrawn(delegation) {
			return fmt.Sprintf("The volunteer %s is withdrawn, and only the homes that she has listed stay", delegation.Volunteer)
		}
		return fmt.Sprintf("The volunteer %s may enroll the names %s", delegation.Volunteer, delegation.Names)
	}
	return "The notice is in force"
}

func announcePermit(ctx context.Context, n folder.Node, dir string, permit identity.Permit) error {
	board, _ := folder.Small{Path: filepath.Join(dir, folder.BulletinsFile)}.Read(ctx) // a node that has heard none has no such file
	err := folder.AnnouncePermit(dir, permit, bulletin.PermitsIn(n.Membership.Network.Authority, board)...)
	if err == nil {
		note("%s, unless a later notice says otherwise. %s", rightOf(permit), spreading(dir))
	}
	return err
}

func spreading(dir string) string {
	return "The notice spreads from this node " + either(folder.Running(dir), "by itself.", "once it runs.")
}

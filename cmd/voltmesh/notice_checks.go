package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

// checkAgainstNode refuses, before anything is stored, a withdrawal that was cut, and what contradicts the node's knowledge.
// An authority that has gone back to a backup can issue the latter, and no notice can be taken back.
func checkAgainstNode(ctx context.Context, n folder.Node, dir string, given identity.Announcement) (err error) {
	if len(given.Decrees)+len(given.Permits) == 0 {
		return nil
	}
	held, _ := n.NoticesOutsideData(dir) // storing them says what is wrong with that file
	after, _ := n.NoticesOutsideData(dir)
	for _, notice := range given.Notices {
		after.Add(notice)
	}
	for _, d := range given.Decrees {
		if _, err := after.AddDecree(d); err != nil {
			return err
		}
	}
	for _, d := range given.Decrees {
		switch delegation, delegates := d.Delegation(); {
		case after.LacksPart(d):
			return errors.New("a part of the volunteer's withdrawal is missing, so nothing was announced: copy all of the notice again")
		case held.Decree(d.Kind, d.Subject) == d || after.Decree(d.Kind, d.Subject) != d: // it changes nothing
		case delegates:
			err = errors.Join(err, checkDelegation(after, delegation))
		case d.Kind == identity.RoleDecree:
			err = errors.Join(err, checkRole(ctx, n, dir, held, after, identity.Name(d.Subject)))
		case d.Kind == identity.HealthDecree && len(d.Body) == len(identity.ExchangeKey{}):
			err = errors.Join(err, checkRight(after, identity.Name(d.Subject), identity.ExchangeKey([]byte(d.Body))))
		}
	}
	for _, permit := range given.Permits {
		if permit.Allows() {
			err = errors.Join(err, checkRight(after, permit.Name, permit.Keys.Exchange))
		}
	}
	if err != nil {
		return fmt.Errorf("nothing was announced, since the authority may have gone back to a backup: %w", err)
	}
	return nil
}

// checkRight refuses one for keys that have lost their name. It would take the place of the present keys' right.
func checkRight(all *identity.Notices, name identity.Name, key identity.ExchangeKey) error {
	if held := all.Of(name); held != nil && (all.Revoked(name) || held[0].Keys.Exchange != key) {
		return fmt.Errorf("the right is for keys that this node does not know %s by. If those are its newest, announce their certificate first. "+
			"Otherwise %s there, replace the key once more, and give the right again", name, all.Remedy(name))
	}
	return nil
}

func checkDelegation(all *identity.Notices, d identity.Delegation) error {
	if all.Withdrawn(d) {
		return nil
	}
	for _, other := range all.Delegations() {
		if other != d && other.Names.Overlaps(d.Names) && !all.Withdrawn(other) {
			return fmt.Errorf("%s overlaps %s, which the volunteer %s has: undelegate %s, and give her other names", d.Names, other.Names, other.Volunteer, d.Volunteer)
		}
	}
	return nil
}

func checkRole(ctx context.Context, n folder.Node, dir string, held, after *identity.Notices, name identity.Name) error {
	before, known := held.Role(name)
	if !known && isNode(ctx, n, dir, held, name) {
		return fmt.Errorf("%s is a node's name: choose another for the role", name)
	}
	for _, d := range after.Delegations() {
		if !known && d.Names.Covers(name) && !after.Withdrawn(d) {
			return fmt.Errorf("the volunteer %s may give the name %s to a node: choose another for the role", d.Volunteer, name)
		}
	}
	role, _ := after.Role(name)
	for _, member := range slices.Concat(before.Members, before.Former) {
		if !slices.Contains(role.Members, member) && !slices.Contains(role.Former, member) && !after.Revoked(member) {
			return fmt.Errorf(`it has forgotten that %s has served %s, so a repeated letter could reach a second member: run "voltmesh network role" once `+
				"with %[1]s as a member, then again as you want it, and announce only the last notice", member, name)
		}
	}
	return nil
}

// isNode asks the network too, if the node runs.
func isNode(ctx context.Context, n folder.Node, dir string, held *identity.Notices, name identity.Name) bool {
	isFriend := slices.ContainsFunc(n.Friends, func(f folder.Friend) bool { return f.Certificate.Name == name })
	if isFriend || name == n.Membership.Certificate.Name || held.Of(name) != nil {
		return true
	}
	c, err := openClient(dir)
	if err != nil || !folder.Running(dir) {
		return false
	}
	split, _ := c.Split(ctx, string(name)) // it is empty for a name that nobody has
	return len(split.Shares) > 0
}

const spreadRemedy = ", so it may reach no other node: announce it again at one that stays connected"

// checkSpreads follows a withdrawal. Only a node that stays in the network can be trusted to pass that on.
func checkSpreads(ctx context.Context, n folder.Node, dir string) error {
	switch held, _ := n.NoticesOutsideData(dir); {
	case held.ShutsOut(n.Membership.Certificate):
		return errors.New("the withdrawal is stored, but shuts this node out" + spreadRemedy)
	case !linksSoon(ctx, dir):
		return errors.New("the withdrawal is in force at this node, but no friend is connected" + spreadRemedy)
	}
	note("%s", spreading(dir))
	return nil
}

// linksSoon gives a friend that has just been let back in the time to link.
func linksSoon(ctx context.Context, dir string) bool {
	const patience, gap = 5 * time.Second, 100 * time.Millisecond
	for began := time.Now(); !isLinked(ctx, dir); time.Sleep(gap) {
		if time.Since(began) > patience || !folder.Running(dir) {
			return false
		}
	}
	return true
}

// isLinked comes after the notices are in force, so that keys which they shut out do not count.
func isLinked(ctx context.Context, dir string) bool {
	_, friends := linkedFriends(ctx, dir)
	return len(friends) > 0
}

// friendAnswers tells a stolen machine from a ruined one, whose link may still seem to be up.
func friendAnswers(ctx context.Context, dir string, name identity.Name) bool {
	const patience = 3 * time.Second
	c, friends := linkedFriends(ctx, dir)
	if !slices.Contains(friends, string(name)) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := c.Trace(ctx, string(name))
	return err == nil
}

func linkedFriends(ctx context.Context, dir string) (_ *client.Client, names []string) {
	const patience = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, err := openClient(dir)
	if err != nil || !folder.Running(dir) {
		return nil, nil
	}
	status, _ := c.Status(ctx) // a node that does not answer has none
	for _, f := range status.Friends {
		if f.Up {
			names = append(names, f.Name)
		}
	}
	return c, names
}

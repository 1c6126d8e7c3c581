package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// An authority that was restored from a backup can give a role a node's name, or the reverse. A sender that knows both cannot tell
// which a letter is for. It accepts that as one to the node, and sends nothing until the role has ended or the node is revoked.

// isNode reports whether this node knows of keys that hold a name. A pin outlasts the office's cache, but also a withdrawal.
func (s *switchboard) isNode(name identity.Name) bool {
	notices := s.o.Self.Notices
	withdrawn := func(d identity.Delegation) bool { return d.Names.Covers(name) && notices.Withdrawn(d) }
	_, pinned := s.o.Pins.Of(name.ID())
	return name == s.o.name || notices.HasNamesake(name) ||
		!notices.Out(name) && (s.o.Pins.Lacks(name) || pinned && !slices.ContainsFunc(notices.Delegations(), withdrawn))
}

// isRole is false for a name that is a node's too.
func (s *switchboard) isRole(name identity.Name) bool {
	_, is := s.o.Self.Notices.Role(name)
	return is && !s.isNode(name)
}

// bars reports whether nothing is sent to a name, as it is a role's or may be.
func (s *switchboard) bars(name identity.Name) bool {
	role, is := s.o.Self.Notices.Role(name)
	return is && (len(role.Members) > 0 || !s.isNode(name))
}

// Contested reports whether a name is both a node's and that of a role with members.
func (o *Outbox) Contested(name identity.Name) bool {
	role, _ := o.Self.Notices.Role(name)
	return len(role.Members) > 0 && o.roles.isNode(name)
}

// pinIfContested follows the record of a new letter, which must wait even if the office forgets that node.
func (s *switchboard) pinIfContested(now time.Duration, name identity.Name) {
	if name != s.o.name && s.o.Contested(name) {
		s.o.Pins.Note(now, name)
	}
}

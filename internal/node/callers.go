package node

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// A caller is a friend that the settings lack, as after a restore. It has a link for as long as a catch-up asks it.

func (n *Node) called(now time.Duration, from identity.Certificate, proof []byte) {
	n.mail.Called(now, from.Name, proof)
	if n.mail.Asks(from.Name) && len(n.friends)+len(n.callers) < MaxFriends {
		n.callers = append(n.callers, Friend{Certificate: from})
		n.linkFriends(now, n.friends)
	}
}

func (n *Node) dismissCallers(now time.Duration) {
	before := len(n.callers)
	if n.callers = slices.DeleteFunc(n.callers, func(f Friend) bool { return !n.mail.Asks(f.Certificate.Name) }); len(n.callers) < before {
		n.linkFriends(now, n.friends)
	}
}

// withCallers returns all that are to have a link. A caller gives way to the settings.
func (n *Node) withCallers(friends []Friend) []Friend {
	n.callers = slices.DeleteFunc(n.callers, func(f Friend) bool { return slices.Contains(names(friends), f.Certificate.Name) })
	n.callers = n.callers[:min(len(n.callers), MaxFriends-len(friends))]
	return slices.Concat(friends, n.callers)
}

package node

import "harborline.example/voltmesh/internal/identity"

// Role returns the role with that name, if the node has heard of one.
func (n *Node) Role(name identity.Name) (_ identity.Role, is bool) { return n.self.Notices.Role(name) }

// ServedBy returns the member that has taken a message to a role, or "" if the node does not remember one.
func (n *Node) ServedBy(id string) identity.Name { return n.mail.ServedBy(id) }

// HasLeft reports whether a message that is not settled may yet turn out to have arrived.
func (n *Node) HasLeft(id string) bool { return n.mail.HasLeft(id) }

// contested returns the roles whose names this node knows as those of nodes too.
func (n *Node) contested() (names []identity.Name) {
	for _, d := range n.self.Notices.Decrees() {
		if name := identity.Name(d.Subject); d.Kind == identity.RoleDecree && n.mail.Contested(name) {
			names = append(names, name)
		}
	}
	return names
}

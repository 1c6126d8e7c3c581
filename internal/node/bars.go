package node

import (
	"fmt"

	"harborline.example/voltmesh/internal/identity"
)

// A Bar is why a node sends nothing to a name, though that may be on and in reach. Only the authority can lift one,
// and mail waits for that. The zero value is none.
type Bar string

// The bars.
const (
	Revoked  Bar = "revoked"  // no keys have the name, or a withdrawal has left its keys out
	Conflict Bar = "conflict" // two keys have it, and this node has used neither; or a node and a role have it
)

// Barred returns what bars a name.
func (n *Node) Barred(name identity.Name) Bar {
	switch {
	case n.self.Notices.Out(name):
		return Revoked
	case n.post.Disputed(name), name != n.self.Certificate.Name && n.mail.Contested(name):
		return Conflict
	}
	return ""
}

// conflicts has the node's own name also after a notice that keeps its keys, as the folder that lacks them can issue.
// That settles nothing for this node, whose mail is of an earlier generation.
func (n *Node) conflicts() []identity.Name {
	names, own := append(n.post.Conflicts(), n.contested()...), n.self.Certificate
	if n.self.Notices.Generation(own.Name) > n.self.Generation && !n.self.Notices.Overrule(own) {
		names = append(names, own.Name)
	}
	return names
}

// A BarredError ends a trace to such a name.
type BarredError struct {
	Name identity.Name
	Bar  Bar
}

func (e BarredError) Error() string {
	if e.Bar == Revoked {
		return fmt.Sprintf("%s is revoked: no node has that name until the authority gives it to new keys", e.Name)
	}
	return fmt.Sprintf("two nodes hold the name %s, so neither is written to until the authority gives it to new keys", e.Name)
}

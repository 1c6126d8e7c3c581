package node

import (
	"slices"

	"harborline.example/voltmesh/internal/mesh/bulletin"
)

func (n *Node) startBulletins() {
	n.bulletins = bulletin.NewBoard(n.self, n.relay.Links.Wake)
	n.relay.Bulletins = n.bulletins
	n.bulletins.Friends = func() int { return len(slices.Collect(n.relay.Links.All())) }
}

// Bulletins is the node's board. It starts empty: the driver saves and loads it, and a call to it is an event.
func (n *Node) Bulletins() *bulletin.Board { return n.bulletins }

// Bulletins is like [Node.Bulletins].
func (b *Bare) Bulletins() *bulletin.Board { return b.n.bulletins }

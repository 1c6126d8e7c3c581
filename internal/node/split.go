package node

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/sorts"
)

// A Share is the part of the mail for some name that would leave by one friend.
type Share struct {
	Friend identity.Name
	Share  float64
}

// Split returns how mail for a name would leave this node now, the largest share first. If no way is known, it
// returns none and has the name looked up.
func (n *Node) Split(now time.Duration, to identity.Name) (split []Share) {
	if to == n.self.Certificate.Name {
		return nil
	}
	address, ok := n.post.Address(now, to)
	if !ok || !n.directory.StillThere(now, address.ID) {
		return nil
	}
	for slot, share := range n.relay.Shares(address) {
		if share > 0 {
			split = append(split, Share{n.relay.Links.At(slot).Friend.Name, share})
		}
	}
	sorts.Stable(split, func(a, b Share) int { return cmp.Compare(b.Share, a.Share) })
	return split
}

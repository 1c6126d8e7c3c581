package copies

// A store of an early release does not say whose it is. Boots and terms have random bits, so a friend that holds a mark
// of one of the store's shows that it is this node's. Until then a catch-up neither adds to the store nor copies from it.

// unprovenCause is why a node stays closed on a store that no friend knows.
const unprovenCause = "no friend knows the mail in data/, which may be another node's, or very old. Move data/ away, or, if it is this node's after all, " +
	"make an empty file data-is-mine beside it. Then restart the node"

// Unproven reports whether the disk may still be another node's.
func (g *Guard) Unproven() bool { return g.unproven }

package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// A node lives at the far end of a long coast, but a fibre makes it a neighbour of the near end. Once that is cut it
// has other anchors, while the old ones, which are nearer to its sender, still list it.
func TestMailFindsANodeThatHasMovedToOtherAnchors(t *testing.T) {
	long.Test(t)
	const width, length = 4, 50
	for seed := range uint64(2) {
		var links []sim.Link
		for i := range width * length {
			if i%width > 0 {
				links = append(links, cable(nth(i-1), nth(i), 8*ms, 1000))
			}
			if i >= width {
				links = append(links, cable(nth(i-width), nth(i), 8*ms, 1000))
			}
		}
		const mover, sender = identity.Name("mover"), identity.Name("n0")
		near := nth(10 * width)
		links = append(links, cable(mover, near, ms, 20000), cable(mover, nth(width*length-1), 100*ms, 250))
		net := settled(t, seed, links...)
		deliver(t, net, sender, mover, 5*time.Second)
		net.Cut(mover, near)
		deliver(t, net, sender, mover, 20*time.Second) // the old anchors take at least this long to strike it off
	}
}

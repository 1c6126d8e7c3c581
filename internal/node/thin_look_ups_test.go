package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
)

// The eastern names' fields cross the bridge, so each sender could ask each of them for its record.
func TestATownLooksUpNamesBeyondAThinBridgeAtItsOwnLandmark(t *testing.T) {
	const senders, names, record = 20, 2, 160
	threeSeeds(t, func(t *testing.T, seed uint64) {
		links := []sim.Link{cable("west", "east", 2*ms, 100)}
		var to []identity.Name
		for i := range senders {
			links = append(links, cable(nth(i), "west", 2*ms, 20000))
		}
		for i := range names {
			links, to = append(links, cable(eastern(nth(i)), "east", 2*ms, 20000)), append(to, eastern(nth(i)))
		}
		net := settled(t, seed, links...)
		net.Run(time.Minute)
		answers := func() uint64 { return uint64(net.Flows()[1].Kinds.LookUps) }
		before := answers()
		for i := range senders {
			for _, name := range to {
				net.Send(nth(i), offer(name, 30))
			}
			net.Run(500 * ms)
		}
		arrive(t, net, resumption, senders, to...)
		if bytes := answers() - before; bytes > senders*names*record/4 {
			t.Errorf("answers to look-ups took %d bytes of the bridge", bytes)
		}
	})
}

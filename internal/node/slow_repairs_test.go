package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
)

// The friend's copies alone take the link for a minute.
func TestACatchUpDoesNotWaitForItsFriendsOwnCopies(t *testing.T) {
	for seed := range uint64(4) {
		net := settled(t, seed, cable("home", "friend", time.Millisecond, 32))
		deliverSize(t, net, "friend", "home", 3000, time.Minute)
		net.Kill("home")
		net.Wipe("home")
		for range 4 {
			net.Send("friend", offer("friend", 60_000))
		}
		net.Start("home")
		if !net.RunUntil(10*time.Second, func() bool { return net.Node("home").Status().Mail.Closed == nil }) {
			t.Errorf("seed %d: the home is still closed", seed)
		}
	}
}

// A cut leaves a node's anchors in reach, but only the whole way round.
func TestANodeBesideABreakInARingSoonHasNewAnchors(t *testing.T) {
	const nodes = 24
	var ring []sim.Link
	for i := range nodes {
		ring = append(ring, cable(nth(i), nth((i+1)%nodes), 3*time.Millisecond, 64))
	}
	var total time.Duration
	for i := 0; i < nodes; i += 2 {
		net, a, b := settled(t, uint64(i), ring...), nth(i), nth(i+1)
		net.Cut(a, b)
		began := net.Now()
		deliver(t, net, a, b, 30*time.Second)
		total += net.Now() - began
	}
	if mean := total / (nodes / 2); mean > 13*time.Second {
		t.Errorf("a letter round the ring took %v on average", mean)
	}
}

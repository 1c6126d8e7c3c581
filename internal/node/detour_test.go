package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
)

// The way round is so much longer that it lies downhill until the cut has been noticed and repaired.
func TestMailStepsRoundALinkThatHasJustDied(t *testing.T) {
	for seed := range uint64(5) {
		net := settled(t, seed, []sim.Link{
			cable("a", "b", 2*ms, 10_000), cable("b", "c", 2*ms, 10_000), cable("c", "z", 2*ms, 10_000),
			cable("b", "d", 4*ms, 10_000), cable("d", "e", 6*ms, 10_000), cable("e", "c", 6*ms, 10_000),
		}...)
		deliver(t, net, "a", "z", time.Second)
		net.Run(time.Second)
		net.Cut("b", "c")
		deliver(t, net, "a", "z", 250*ms)
	}
}

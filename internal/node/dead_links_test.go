package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
)

func TestMailBacksOutOfADeadEnd(t *testing.T) {
	for seed := range uint64(5) {
		links := []sim.Link{cable("n6", "z", 2*ms, 10_000), cable("n0", "far", 40*ms, 250), cable("far", "z", 40*ms, 250)}
		for i := range 6 {
			links = append(links, cable(nth(i), nth(i+1), ms, 10_000))
		}
		net := settled(t, seed, links...)
		deliver(t, net, "n3", "z", time.Second)
		net.Run(time.Second)
		net.Cut("n6", "z")
		deliver(t, net, "n3", "z", 550*ms)
	}
}

// The only other way leads nowhere, and takes seconds to do so.
func TestASearchThatFailsCostsNoTime(t *testing.T) {
	for seed := range uint64(5) {
		links := []sim.Link{cable("n0", "a", 2*ms, 10_000), cable("n0", "b", 2*ms, 10_000), cable("b", "z", 2*ms, 10_000)}
		for i := range 6 {
			links = append(links, cable(nth(i), nth(i+1), 150*ms, 10_000))
		}
		net := settled(t, seed, links...)
		deliver(t, net, "a", "z", time.Second)
		net.Run(time.Second)
		net.Cut("n0", "b")
		net.Send("a", offer("z", 100))
		net.Run(80 * ms)
		net.Restore("n0", "b")
		if net.Run(200 * ms); len(net.Inbox("z")) != 2 {
			t.Errorf("seed %d: the letter is late", seed)
		}
	}
}

// twoTriangles are joined by the link from a to x. The first has a further way from a to c.
func twoTriangles() []sim.Link {
	return []sim.Link{
		cable("a", "b", 2*ms, 10_000), cable("a", "c", 2*ms, 10_000), cable("c", "b", 2*ms, 10_000), cable("a", "x", 2*ms, 10_000),
		cable("x", "z", 40*ms, 10_000), cable("x", "y", 2*ms, 10_000), cable("y", "z", 42*ms, 10_000), cable("z", "keeper", ms, 10_000),
		cable("a", "d", 3*ms, 10_000), cable("c", "d", 3*ms, 10_000),
	}
}

func TestTwoDeadLinksHaveTheNextFoundAheadOfItsMail(t *testing.T) {
	for seed := range uint64(5) {
		net := settled(t, seed, twoTriangles()...)
		deliver(t, net, "x", "z", time.Second)
		net.Run(5 * time.Second)
		net.Cut("a", "b")
		net.Cut("a", "d")
		net.CutOneWay("x", "z")
		net.Send("a", offer("b", 100))
		net.Run(350 * ms)
		var took [2]time.Duration
		for i := range took {
			start := net.Now()
			deliver(t, net, "x", "z", time.Second)
			took[i] = net.Now() - start
			net.Run(5 * time.Second)
		}
		if took[0] > took[1]+50*ms {
			t.Errorf("seed %d: a letter took %s, and %s after the repair", seed, took[0], took[1])
		}
	}
}

func TestAnIdleLinkThatFadesWithAnotherIsNotGivenUp(t *testing.T) {
	for seed := range uint64(5) {
		net := settled(t, seed, twoTriangles()...)
		net.Run(time.Minute)
		net.Cut("a", "b")
		net.Cut("a", "d")
		net.Cut("x", "y")
		net.Send("a", offer("b", 100))
		if net.RunUntil(time.Second, func() bool { return !friendStatus(t, net, "x", "y").Up }) {
			t.Errorf("seed %d: it was given up", seed)
		}
		if net.Run(time.Second); friendStatus(t, net, "x", "y").Up {
			t.Errorf("seed %d: it is still up after 2 s", seed)
		}
	}
}

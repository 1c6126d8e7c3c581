package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// street hangs houses in a row on a town's corner, and returns their names. Each link's A is nearer to the town.
func street(family uint64, houses int, link sim.Link) (links []sim.Link, names []identity.Name) {
	links, link.B = grid(4), nth(0)
	for i := range houses {
		link.A, link.B = link.B, nth(100*int(1+family)+i)
		links, names = append(links, link), append(names, link.B)
	}
	return links, names
}

func TestEveryNodeIsFoundThoughOnlyOneEndOfItsLinkKnowsTheRate(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		houses   int
		kbitPerS float64
		turned   bool // the end that is further from the town knows it
	}{
		"a thin link":             {1, 16, false},
		"three thin links":        {3, 16, false},
		"a thin link, turned":     {1, 16, true},
		"eight fast links":        {8, 100_000, false},
		"eight fast links turned": {8, 100_000, true},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				links, houses := street(seed, c.houses, sim.Link{Conditions: radio.Conditions{Delay: 5 * ms, KbitPerS: c.kbitPerS}, OnlyAKnowsRate: true})
				for i := range links {
					if l := &links[i]; c.turned {
						l.A, l.B = l.B, l.A
					}
				}
				net, err := sim.New(links, sim.Options{Seed: seed})
				if err != nil {
					t.Fatal(err)
				}
				net.Run(30 * time.Second)
				for _, house := range houses {
					deliver(t, net, "n15", house, 5*time.Second)
					deliver(t, net, house, "n14", 5*time.Second)
				}
			}
		})
	}
}

// The end that restarts measures the longer delay at once, and the other believes it only after minutes.
func TestANodeIsFoundThoughOnlyOneEndOfItsLinkKnowsOfALongerDelay(t *testing.T) {
	for seed := range uint64(6) {
		links, houses := street(seed, 1, cable("", "", 5*ms, 1000))
		net := settled(t, seed, links...)
		net.Kill("n0")
		net.Run(25 * time.Second)
		net.Change("n0", houses[0], func(c *radio.Conditions) { c.Delay, c.Jitter = 220*ms, 380*ms })
		net.Start("n0")
		net.Run(30 * time.Second)
		deliver(t, net, "n15", houses[0], 8*time.Second)
		deliver(t, net, houses[0], "n14", 8*time.Second)
	}
}

// The detour is longer than the longest cable.
func TestMailLeavesAFastLongLinkThatLosesMostPackets(t *testing.T) {
	for seed := range uint64(6) {
		net := settled(t, seed, cable("a", "b", 100*ms, 10_000), cable("a", "c", 200*ms, 1000), cable("c", "b", 200*ms, 1000),
			cable("from", "a", ms, 1000), cable("b", "to", ms, 1000))
		net.Change("a", "b", func(c *radio.Conditions) { c.Loss = 0.9 })
		for range 20 {
			deliverSize(t, net, "from", "to", 64<<10, 30*time.Second)
		}
	}
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
)

// Side by side, none of these letters would end before nearly all had crossed.
func TestLargeLettersCrossAThinBridgeOneAfterAnother(t *testing.T) {
	const letters, size, kbitPerS = 24, 30_000, 24
	const one = size * 8 * time.Second / kbitPerS / 1000 * 13 / 10 // with headers and upkeep
	for name, ends := range map[string]func(i int) (from, to identity.Name){
		"from many to one":  func(i int) (_, _ identity.Name) { return nth(i), eastern(nth(0)) },
		"from many to many": func(i int) (_, _ identity.Name) { return nth(i), eastern(nth(i)) },
		"from one to many":  func(i int) (_, _ identity.Name) { return nth(0), eastern(nth(i)) },
	} {
		t.Run(name, func(t *testing.T) {
			threeSeeds(t, func(t *testing.T, seed uint64) {
				links := []sim.Link{cable("west", "east", 40*ms, kbitPerS)}
				for i := range letters {
					links = append(links, cable(nth(i), "west", 2*ms, 20000), cable(eastern(nth(i)), "east", 2*ms, 20000))
				}
				net := settled(t, seed, links...)
				net.Cut("west", "east")
				net.Run(time.Minute)
				var names []identity.Name
				for i := range letters {
					from, to := ends(i)
					if net.Send(from, offer(to, size)); !slices.Contains(names, to) {
						names = append(names, to)
					}
				}
				net.Run(time.Minute)
				net.Restore("west", "east")
				began := net.Now()
				for n := 1; n <= letters; n++ {
					arrived := func() bool {
						count := 0
						for _, name := range names {
							count += len(net.Inbox(name))
						}
						return count >= n
					}
					if due := resumption + time.Duration(n)*one; !net.RunUntil(began+due-net.Now(), arrived) {
						t.Fatalf("fewer than %d letters had arrived after %s", n, due)
					}
				}
			})
		})
	}
}

// The failed letter's first pieces have the worst claim at the bridge, and stay there until the others have ended.
func TestAFailedLargeLetterHoldsUpNoLaterOneAtAThinBridge(t *testing.T) {
	const others = 5
	for _, lead := range []time.Duration{0, 500 * ms} {
		links := []sim.Link{cable("west", "east", 40*ms, 24), cable("home", "west", 2*ms, 20000), cable("clinic", "east", 2*ms, 20000)}
		for i := range others {
			links = append(links, cable(nth(i), "west", 2*ms, 20000), cable(eastern(nth(i)), "east", 2*ms, 20000))
		}
		net := settled(t, 1, links...)
		for i := range others {
			net.Send(nth(i), offer(eastern(nth(i)), 55_000))
		}
		net.Run(lead)
		large := offer("clinic", 65_000)
		large.Deadline = 20 * time.Second
		answer := net.Send("home", large)
		if net.Run(large.Deadline + 10*time.Second); answer.Err != nil || len(net.Inbox("clinic")) > 0 {
			t.Fatalf("the large letter was answered %+v, and did not fail", *answer)
		}
		deliverSize(t, net, "home", "clinic", 12, resumption)
	}
}

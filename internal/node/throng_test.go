package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// The clinic's slower keeper takes about 500 messages a second, and it is offered 1,400.
func TestAThrongIsRefusedInTimeAndSparesNearSenders(t *testing.T) {
	long.Test(t)
	const senders, near = 350, 10
	links := []sim.Link{cable("clinic", "hub", 2*ms, 100_000), cable("clinic", "keeper", 2*ms, 5000)}
	for i := range senders {
		town := identity.Name("hub")
		if i >= near {
			if town = identity.Name(fmt.Sprint("town", (i-near)/50)); (i-near)%50 == 0 {
				links = append(links, cable(town, "hub", 100*ms, 20000))
			}
		}
		links = append(links, cable(nth(i), town, 5*ms, 20000))
	}
	net := settled(t, 1, links...)
	var all, nearby []*sim.Answer
	for i := range 45 * 4 * senders {
		if all = append(all, net.Send(nth(i%senders), lasting(800))); i%senders < near {
			nearby = append(nearby, all[i])
		}
		if i%10 == 9 {
			net.Run(10 * time.Second / 4 / senders)
		}
	}
	if net.Run(25 * time.Second); len(net.Inbox("clinic")) != taken(all) || taken(all) < 45*400 || taken(nearby) != len(nearby) {
		t.Errorf("%d of %d have arrived, and %d near offers were refused", len(net.Inbox("clinic")), taken(all), len(nearby)-taken(nearby))
	}
}

// A packet of each sender takes the bridge 3 s, so mail that waited its turn among them would not be on time.
func TestOtherMailPassesAThrong(t *testing.T) {
	long.Test(t)
	threeSeeds(t, func(t *testing.T, seed uint64) {
		if took := besideAThrong(t, seed); took[len(took)/2] > 500*ms || took[len(took)*9/10] > 2*time.Second {
			t.Errorf("the letters took %s", took)
		}
	})
}

func TestNoLetterIsHeldUpBesideAThrong(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, seed := range []uint64{1, 2, 5, 9} {
		if took := besideAThrong(t, seed); took[len(took)-1] > 2*time.Second {
			t.Errorf("seed %d: the letters took %s", seed, took)
		}
	}
}

// besideAThrong returns how long each letter took across a bridge that many fill with mail for one name, the quickest first.
func besideAThrong(t *testing.T, seed uint64) (took []time.Duration) {
	const senders, town = 200, 50
	links := []sim.Link{
		cable("quay", "hub", 10*ms, 500), cable("quay", "home", 2*ms, 20000),
		cable("hub", "clinic", 2*ms, 20000), cable("hub", "school", 2*ms, 20000),
	}
	for i := range senders {
		relay := identity.Name(fmt.Sprint("town", i/town))
		if i%town == 0 {
			links = append(links, cable(relay, "quay", 2*ms, 20000))
		}
		links = append(links, cable(nth(i), relay, 2*ms, 20000))
	}
	net := settled(t, seed, links...)
	var offered []time.Duration
	for range 30 {
		for i := range senders {
			net.Send(nth(i), lasting(800))
		}
		net.Run(500 * ms)
		offered = append(offered, net.Now())
		net.Send("home", offer("school", 200))
		net.Run(500 * ms)
	}
	expectLetters(t, net, []identity.Name{"school"}, len(offered), 30*time.Second)
	for i, m := range net.Inbox("school") {
		took = append(took, (m.At - offered[i]).Round(ms))
	}
	slices.Sort(took)
	return took
}

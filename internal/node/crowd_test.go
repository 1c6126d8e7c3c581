package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// Each sender alone may have 20 s of the bridge, and offers that before any of them can have heard of the others.
func TestACrowdThatBeginsTogetherIsNotAcceptedForMinutesOfAThinBridge(t *testing.T) {
	long.Test(t)
	threeSeeds(t, func(t *testing.T, seed uint64) {
		for _, senders := range []int{1, 8} {
			links := []sim.Link{cable("near", "far", 20*ms, 64), cable("far", "clinic", 5*ms, 2000)}
			for i := range senders {
				links = append(links, cable(nth(i), "near", 5*ms, 10_000))
			}
			net := settled(t, seed, links...)
			var answers []*sim.Answer
			for i := range 60 * senders {
				answers = append(answers, net.Send(nth(i%senders), lasting(800)))
				net.Run(ms / 4)
			}
			if net.Run(30 * time.Second); len(net.Inbox("clinic")) != taken(answers) || taken(answers) < 60 {
				t.Errorf("from %d senders, %d of %d have arrived", senders, len(net.Inbox("clinic")), taken(answers))
			}
		}
	})
}

func TestABurstForAWideWayDoesNotWaitBecauseAnotherWayIsThin(t *testing.T) {
	net := settled(t, 1, append(line(30), cable("n3", "farm", 5*ms, 16))...)
	for from := range 3 { // one may be a landmark, which needs no look-up
		var last *sim.Answer
		for range 10 {
			last = net.Send(nth(from), offer("n29", 800))
		}
		if net.Run(time.Second); !last.Done || last.Err != nil {
			t.Errorf("after a second the last offer has the answer %+v", last)
		}
	}
}

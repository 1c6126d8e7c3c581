package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// behindAnUplink has a hub at that distance from a ring of friends, and a clinic beside the ring.
func behindAnUplink(t *testing.T, seed uint64, count int, delay time.Duration) (*sim.Network, []identity.Name) {
	links, friends := spokes(count)
	for i := range count {
		links[i].Delay = delay
		links = append(links, cable(nth(i), nth((i+1)%count), ms, 20_000))
	}
	return settled(t, seed, append(links, cable(nth(0), "clinic", ms, 20_000), cable(nth(1), "clinic", ms, 20_000))...), friends
}

// The upload keeps a second's queue in the modem, which delays all of the node's packets alike.
func TestAPhotoCrossesAnUplinkBesideAnUpload(t *testing.T) {
	for seed := range uint64(6) {
		net, friends := behindAnUplink(t, seed, 3+int(seed), 2*ms)
		net.ShareUplink("hub", 4000, 3*time.Second)
		deliverSize(t, net, "hub", "clinic", 10+60_000*int(seed%2), 5*time.Second)
		for _, friend := range friends {
			net.ChangeOneWay("hub", friend, func(c *radio.Conditions) { c.Delay, c.Jitter = time.Second, 50*ms })
		}
		net.Run(25 * time.Second)
		deliverSize(t, net, "hub", "clinic", 60_000, 30*time.Second)
	}
}

func TestALongUplinkThatWasNarrowIsSoonWideAgain(t *testing.T) {
	for seed := range uint64(6) {
		net, friends := behindAnUplink(t, seed, 6, time.Duration(3+seed%2)*100*ms)
		net.ShareUplink("hub", float64(6+2*seed), 3*time.Second)
		for i := range 20 {
			net.Send("hub", offer(friends[i%len(friends)], 200))
			net.Run(2 * time.Second)
		}
		net.Run(20 * time.Second)
		net.ShareUplink("hub", 10_000, 3*time.Second)
		net.Run(35 * time.Second)
		deliverSize(t, net, "hub", "clinic", 60_000, 30*time.Second)
	}
}

// The directory's first exchange fills the uplink for minutes. Mail passes it only if it waits in the node, and not in the modem.
// The letters alone take half of this one, so now and then one is just late.
func TestMailPassesAStartThatFillsANarrowUplink(t *testing.T) {
	long.Test(t)
	const seeds, letters = 24, 12
	late := 0
	for seed := range uint64(seeds) {
		links, friends := spokes(6)
		net := cold(t, seed, links...)
		net.ShareUplink("hub", 4, time.Minute)
		net.Run(time.Minute)
		for step := 1; step <= letters+2; step++ {
			if step <= letters {
				net.Send("hub", offer(friends[0], 600))
			}
			if net.Run(10 * time.Second); len(net.Inbox(friends[0])) < step-2 {
				late++
			}
		}
	}
	if late > seeds*letters/40 {
		t.Errorf("%d of %d letters took over 30 s", late, seeds*letters)
	}
}

// The link is given up while the letter's copy is in the radio, so the relay takes that back and queues it again.
func TestALetterCrossesOnceAsARadioFallsBack(t *testing.T) {
	for seed := range uint64(4) {
		net := settled(t, seed, cable("farm", "clinic", time.Duration(1+seed)*ms, 2000))
		net.Change("farm", "clinic", func(c *radio.Conditions) { c.KbitPerS, c.Buffer = 4, 20*time.Second })
		deliverSize(t, net, "farm", "clinic", 2000, 17*time.Second)
	}
}

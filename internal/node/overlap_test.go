package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
)

func TestOnIdleLinksALongBodyAddsLittleToTheWaitAndCrossesOnce(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		var links []sim.Link
		for i := range 6 {
			links = append(links, cable(nth(i), nth(i+1), 10*ms, 250))
		}
		net := settled(t, seed, links...)
		wait := func(size int) time.Duration {
			net.Run(2 * time.Second)
			began, read := net.Now(), len(net.Inbox(nth(6)))
			net.Send(nth(0), offer(nth(6), size))
			for len(net.Inbox(nth(6))) == read && net.Now() < began+time.Minute {
				net.Run(ms)
			}
			return net.Now() - began
		}
		const airtime = 6 * 700 * 8 * ms / 250
		if _, short, long := wait(1), wait(1), wait(700); long > short+airtime/3 {
			t.Errorf("one byte took %v, and 700 took %v", short, long)
		}
		if m := net.Node(nth(0)).Status().Mail; m.Pieces != 3 || m.PieceCopies != 3 {
			t.Errorf("%d pieces went %d times", m.Pieces, m.PieceCopies)
		}
	})
}

func TestALetterWaitsForNoRoundTripToItsSendersKeeper(t *testing.T) {
	const far, near = 40 * ms, ms
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net := settled(t, seed, cable("a", "b", far, 20_000), cable("b", "c", near, 20_000), cable("c", "d", 2*far, 20_000), cable("d", "e", near, 20_000))
		deliver(t, net, "a", "d", 5*time.Second)
		net.Run(2 * time.Second)
		net.Send("a", offer("d", 300))
		const crossings = 3 * (3*far + near)
		if net.Run(crossings); len(net.Inbox("d")) != 1 {
			t.Fatal("it was read before it had crossed three times")
		}
		if net.Run(far); len(net.Inbox("d")) != 2 {
			t.Error("it took longer than three crossings and four syncs")
		}
	})
}

func TestALetterLeavesThoughTheFriendOnItsWayCannotStoreItsNote(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		for _, spoil := range []func(*sim.Network, identity.Name, bool){(*sim.Network).SetDiskHung, (*sim.Network).SetDiskFailing} {
			net := settled(t, seed, cable("a", "b", 20*ms, 2000), cable("b", "c", 20*ms, 2000), cable("c", "d", ms, 2000), cable("a", "k", ms, 2000), cable("a", "l", ms, 2000))
			deliver(t, net, "a", "c", 5*time.Second)
			net.Run(2 * time.Second)
			spoil(net, "b", true)
			deliverSize(t, net, "a", "c", 300, 1500*ms)
			deliverSize(t, net, "a", "c", 300, 500*ms)
		}
	})
}

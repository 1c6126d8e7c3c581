package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mesh/field"
)

func TestFiveNodesOnOneSlowChannelCarryTheirMail(t *testing.T) {
	for seed := range uint64(3) {
		var links []sim.Link
		var leaves []identity.Name
		for i := range 4 {
			l := cable("hub", nth(i), 10*ms, 100_000)
			l.UnknownRate = true
			links, leaves = append(links, l), append(leaves, nth(i))
		}
		net, err := sim.New(links, sim.Options{Seed: seed, Workers: 1})
		if err != nil {
			t.Fatal(err)
		}
		net.ShareChannel(5.5, 100*ms)
		if _, ok := net.Settle(sim.SettleLimit); !ok {
			t.Fatalf("seed %d has not settled", seed)
		}
		for round := range 4 {
			began := net.Now()
			for i, leaf := range leaves {
				net.Send(leaf, offer(leaves[(i+1)%len(leaves)], 60))
			}
			arrive(t, net, 30*time.Second, round+1, leaves...)
			net.Run(began + 30*time.Second - net.Now())
		}
	}
}

// A leaf has one link, so only that link's round trip can tell it to wait longer for pages of the directory.
func TestFirstLettersOnASharedChannelDoNotWaitBehindRepeatedPages(t *testing.T) {
	long.Test(t)
	const seeds, leaves = 80, 4
	var waited time.Duration
	for seed := range uint64(seeds) {
		var links []sim.Link
		for i := range leaves {
			l := cable(nth(9), nth(i), time.Duration(10+seed/2)*ms, 100_000)
			l.UnknownRate = true
			links = append(links, l)
		}
		net, err := sim.New(links, sim.Options{Seed: seed, Workers: 1})
		if err != nil {
			t.Fatal(err)
		}
		net.ShareChannel(4+float64(seed%4), 100*ms)
		net.Settle(5 * time.Minute)
		began := net.Now()
		for i := range leaves {
			deliverSize(t, net, nth(i), nth((i+1)%leaves), 60, 5*time.Minute)
		}
		waited += net.Now() - began
	}
	if mean := waited / seeds / leaves; mean > 10*time.Second {
		t.Errorf("they took %s on average", mean)
	}
}

func TestNodesOnASharedChannelAreNotSettledWhileTheirBooksFillIt(t *testing.T) {
	for seed := range uint64(6) {
		links, _ := spokes(4)
		net := cold(t, seed, links...)
		net.ShareChannel(5.5, 10*ms)
		unsettled := func(name identity.Name) bool { return !net.Node(name).Status().Settled }
		if !net.RunUntil(5*time.Minute, func() bool { return !slices.ContainsFunc(net.Names(), unsettled) }) {
			t.Fatalf("seed %d: they never settle", seed)
		}
		for _, name := range net.Names() {
			if net.Node(name).Status().Filling {
				t.Errorf("seed %d: all are settled after %v, while %s copies its book", seed, net.Now(), name)
			}
		}
	}
}

// Word takes so long that each becomes a landmark before it hears of another.
func TestLandmarksThatHaveYetToHearOfEachOtherAreNotSettled(t *testing.T) {
	for seed := range uint64(4) {
		links, _ := spokes(4)
		net := cold(t, seed, links...)
		net.ShareChannel(3+float64(seed), 30*time.Second)
		net.RunUntil(time.Minute, func() bool {
			s := net.Node(nth(0)).Status()
			if s.Settled && s.Landmark && s.Landmarks == 1 && net.Node("hub").Voltage(net.Node(nth(0)).LandmarkID()) == field.None {
				t.Fatalf("seed %d: it is settled after %v, though its only friend knows nothing of it", seed, net.Now())
			}
			return false
		})
	}
}

package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

const settlingIssue = "Routing can settle slowly or roughly"

func TestVoltagesMatchADirectSolveWhereCorrectionsTakeManyTicks(t *testing.T) {
	knownissue.Expect(t, settlingIssue)
	compareVoltages(t, 84, 89, 138, 178, 400, 456, 516, 542)
}

func TestALongLineElectsNoLandmarkThatMustRetire(t *testing.T) {
	knownissue.Expect(t, settlingIssue)
	var links []sim.Link
	for i := range 399 {
		links = append(links, cable(nth(i), nth(i+1), 30*ms, 1000))
	}
	net, err := sim.New(links, sim.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	elected := 0
	for range 30 {
		net.Run(time.Second)
		elected = max(elected, len(landmarks(net)))
	}
	if net.Settle(sim.SettleLimit); len(landmarks(net)) < elected {
		t.Fatalf("%d of %d landmarks are left after %v", len(landmarks(net)), elected, net.Now())
	}
}

// backlogLimit allows 10 s for the bytes on the detour.
const backlogLimit = 40 * time.Second

func TestABacklogLeavesAFastLinkThatBeginsToLoseMostPackets(t *testing.T) {
	knownissue.Expect(t, "A link that loses most packets can make mail late")
	for seed := range uint64(60) {
		if !backlogIsOnTime(t, seed) {
			t.Fatalf("seed %d is late", seed)
		}
	}
}

func TestABacklogUsuallyLeavesSuchALinkInTime(t *testing.T) {
	long.Test(t)
	late := 0
	for seed := range uint64(12) {
		if !backlogIsOnTime(t, seed) {
			late++
		}
	}
	if late > 5 {
		t.Errorf("%d of 12 are late", late)
	}
}

func backlogIsOnTime(t *testing.T, seed uint64) bool {
	const letters = 16
	net := settled(t, seed, cable("a", "b", 100*ms, 10_000), cable("a", "c", 200*ms, 1000), cable("c", "b", 200*ms, 1000),
		cable("from", "a", ms, 10_000), cable("b", "to", ms, 10_000))
	for range letters {
		net.Send("from", offer("to", 64<<10))
	}
	net.Run(time.Second)
	net.Change("a", "b", func(c *radio.Conditions) { c.Loss = 0.9 })
	net.Run(backlogLimit)
	return len(net.Inbox("to")) == letters
}

func TestAColdStartOnSharedProcessorsSettlesInThirtySeconds(t *testing.T) {
	knownissue.Expect(t, "A large network takes about a minute from a cold start")
	const side, spread = 32, 15 * time.Second
	net, err := sim.New(grid(side), sim.Options{Seed: 1, Workers: 1, PerCore: 40})
	if err != nil {
		t.Fatal(err)
	}
	toEach(net.Pause, net.Names()...)
	for i := range side * side {
		net.Resume(nth(i))
		net.Run(spread / (side * side))
	}
	net.Run(30*time.Second - spread)
	if late := slices.DeleteFunc(slices.Clone(net.Names()), func(name identity.Name) bool { return net.Node(name).Status().Settled }); len(late) > 0 {
		t.Errorf("%d nodes have not settled", len(late))
	}
}

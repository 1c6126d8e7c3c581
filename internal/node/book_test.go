package node_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

const (
	townSide    = 12
	townSize    = townSide * townSide
	bridgeDelay = 150 * ms
)

func eastern(name identity.Name) identity.Name { return "east-" + name }

// bridgedGrids are grids, joined at their first corners by one long bridge.
func bridgedGrids(kbitPerS float64) []sim.Link {
	links := grid(townSide)
	for _, l := range grid(townSide) {
		l.A, l.B = eastern(l.A), eastern(l.B)
		links = append(links, l)
	}
	return append(links, cable(nth(0), eastern(nth(0)), bridgeDelay, kbitPerS))
}

func TestFirstLettersWaitForNoLookUpOverABridge(t *testing.T) {
	long.Test(t)
	for seed := range uint64(2) {
		net, dice := settled(t, seed, bridgedGrids(1000)...), rand.New(rand.NewPCG(seed, 1))
		anyone := func() identity.Name { return nth(1 + dice.IntN(townSize-1)) } // the bridge's ends have keepers across it
		crossed := func() uint64 {
			return net.Counters(nth(0), eastern(nth(0))).OtherBytes + net.Counters(eastern(nth(0)), nth(0)).OtherBytes
		}
		net.Run(5 * time.Second)
		before := crossed()
		for range 60 {
			deliver(t, net, anyone(), anyone(), time.Second)
		}
		if sent := crossed() - before; sent > 0 {
			t.Errorf("seed %d: letters within a town sent %d bytes over its bridge", seed, sent)
		}
		// These are a few hops from the bridge, so a question, its answer and the letter cross it in less than this.
		// Two more crossings for a look-up would take longer.
		for _, i := range []int{2, 3, townSide + 1, townSide + 2, 2 * townSide} {
			deliver(t, net, nth(i), eastern(nth(i+townSide)), 5*bridgeDelay)
		}
	}
}

func TestATownsRecordsCrossABridgeAboutOnce(t *testing.T) {
	long.Test(t)
	const perName = 240 // a record and three lines, with their share of the headers, the news and the adverts
	for seed := range uint64(2) {
		net, err := sim.New(bridgedGrids(64), sim.Options{Seed: seed})
		if err != nil {
			t.Fatal(err)
		}
		net.Cut(nth(0), eastern(nth(0)))
		net.Run(time.Minute)
		net.Restore(nth(0), eastern(nth(0)))
		deliver(t, net, nth(townSize-1), eastern(nth(townSize-1)), 30*time.Second)
		if _, ok := net.Settle(sim.SettleLimit); !ok {
			t.Fatal("the network did not settle")
		}
		net.Run(30 * time.Second)
		if sent := net.Counters(nth(0), eastern(nth(0))).ControlBytes; sent > 2*perName*townSize {
			t.Errorf("seed %d: %d bytes crossed for each name, with %d landmarks", seed, sent/townSize, len(landmarks(net)))
		}
	}
}

func TestFriendsThatAreBothCatchingUpFindEachOtherWithTheirLinkDown(t *testing.T) {
	const nodes = 60
	net := settled(t, 1, append(line(nodes), cable(nth(0), nth(nodes-1), 5*ms, 1000))...)
	deliver(t, net, nth(0), nth(nodes-1), time.Second)
	net.Cut(nth(0), nth(nodes-1))
	for _, name := range []identity.Name{nth(0), nth(nodes - 1)} {
		net.Kill(name)
		net.Wipe(name)
		net.Start(name)
	}
	if !net.RunUntil(30*time.Second, func() bool {
		return net.Node(nth(0)).Status().Mail.CaughtUp && net.Node(nth(nodes-1)).Status().Mail.CaughtUp
	}) {
		t.Fatal("they did not catch up")
	}
	deliver(t, net, nth(nodes/2), nth(0), 10*time.Second)
}

// A cut of 15 minutes outlasts the memory of the other side's pages, and those change meanwhile.
func TestNamesAreFoundAcrossABridgeThatWasDownForLong(t *testing.T) {
	long.Test(t)
	for _, down := range []time.Duration{time.Minute, 15 * time.Minute} {
		net := settled(t, 1, bridgedGrids(1000)...)
		net.Cut(nth(0), eastern(nth(0)))
		for i, name := range landmarks(net) {
			if i%3 == 0 {
				net.Kill(name)
				net.Start(name)
			}
		}
		net.Run(down)
		net.Restore(nth(0), eastern(nth(0)))
		deliver(t, net, nth(1), eastern(nth(1)), 30*time.Second)
		net.Run(10 * time.Second)
		for i := 2; i < townSize; i += 7 {
			deliver(t, net, eastern(nth(i)), nth(townSize-i), 2*time.Second)
		}
	}
}

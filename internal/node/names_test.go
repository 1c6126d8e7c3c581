package node_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/node"
)

func TestLandmarksGrowAsTheSquareRoot(t *testing.T) {
	long.Test(t)
	for _, side := range []int{4, 12, 24} {
		net := settled(t, 1, grid(side)...)
		fields := 0
		for _, name := range net.Names() {
			fields += net.Node(name).Status().Fields
		}
		got, mean := float64(len(landmarks(net))), float64(fields)/float64(side*side)
		if want := 1.5 * float64(side); math.Abs(math.Log(got/want)) > math.Log(2) || mean > 6*float64(side) {
			t.Errorf("%d nodes have %.0f landmarks and %.0f fields each", side*side, got, mean)
		}
		dice := rand.New(rand.NewPCG(1, 1))
		for range 50 {
			deliver(t, net, nth(dice.IntN(side*side)), nth(dice.IntN(side*side)), 2*time.Second)
		}
	}
}

// cutCorner cuts, or restores, the links around the size*size nodes in a corner of a grid.
func cutCorner(side, corner, size int, set func(a, b identity.Name)) (inside []identity.Name) {
	for i := range size * size {
		row, column := i/size, i%size
		if corner%2 == 1 {
			column = side - 1 - column
		}
		if corner/2 == 1 {
			row = side - 1 - row
		}
		inside = append(inside, nth(row*side+column))
	}
	for _, l := range grid(side) {
		if slices.Contains(inside, l.A) != slices.Contains(inside, l.B) {
			set(l.A, l.B)
		}
	}
	return inside
}

func TestCutOffPieceFindsItsOwnNames(t *testing.T) {
	long.Test(t)
	const side = 16
	for corner := range 4 {
		net := settled(t, uint64(corner), grid(side)...)
		before := len(landmarks(net))
		inside := cutCorner(side, corner, 2+2*corner, net.Cut)
		first, last, outside := inside[0], inside[len(inside)-1], nth(side*side/2+side/2-1+corner%2*(1-side)-1)
		if slices.Contains(inside, outside) {
			outside = nth(0)
		}
		net.Send(outside, offer(inside[1], 10))
		deliver(t, net, first, last, 25*time.Second)
		net.Kill(last) // it comes back knowing nothing of the network beyond the piece
		net.Start(last)
		net.Run(25 * time.Second)
		deliver(t, net, inside[2], last, time.Second)

		cutCorner(side, corner, 2+2*corner, net.Restore)
		if !net.RunUntil(10*time.Second, func() bool { return len(net.Inbox(inside[1])) == 1 }) {
			t.Fatalf("corner %d: stranded mail did not move when the way opened", corner)
		}
		if net.Run(30 * time.Second); len(landmarks(net)) > before+8 {
			t.Errorf("corner %d: %d landmarks became %d", corner, before, len(landmarks(net)))
		}
	}
}

func TestRestartingLandmarkIsHeardFarAwayOnlyOnce(t *testing.T) {
	const side = 16
	net := settled(t, 1, grid(side)...)
	restless, far := landmarks(net)[0], nth(side*side-1)
	restart := func() {
		net.Kill(restless)
		net.Start(restless)
		net.Run(20 * time.Second)
	}
	restart()
	restart()
	before := advertsSent(net)[far]
	for range 20 {
		restart()
	}
	if after := advertsSent(net)[far]; after != before {
		t.Errorf("a far node sent %d more adverts", after-before)
	}
	deliver(t, net, far, restless, 2*time.Second)
}

func TestIdleNetworkOnlyPings(t *testing.T) {
	net := settled(t, 1, grid(5)...)
	deliver(t, net, "n0", "n24", time.Second)
	net.Run(time.Minute)
	before, adverts := net.TotalCounters(), advertsSent(net)["n12"]
	net.Run(time.Hour)
	after := net.TotalCounters()
	rate := float64(after.ControlBytes-before.ControlBytes) / 3600 / float64(2*len(grid(5)))
	if rate > 20 || after.OtherBytes != before.OtherBytes || advertsSent(net)["n12"] != adverts {
		t.Errorf("%.1f bytes a second on each link, and %d for messages", rate, after.OtherBytes-before.OtherBytes)
	}
}

func TestHopLimitIsReachedAndNotPassed(t *testing.T) {
	long.Test(t)
	net := settled(t, 1, line(relay.HopLimit+2)...)
	net.Send("n0", offer(nth(relay.HopLimit+1), 10))
	if m := deliver(t, net, "n0", nth(relay.HopLimit), 30*time.Second); m.Hops != relay.HopLimit {
		t.Errorf("%d hops", m.Hops)
	}
	if net.Run(30 * time.Second); len(net.Inbox(nth(relay.HopLimit+1))) > 0 {
		t.Error("a message went past the hop limit")
	}
}

func tryTrace(net *sim.Network, from, to identity.Name) (route node.Route, err error) {
	done := false
	net.Do(from, func(n *node.Node, now time.Duration) {
		n.Trace(now, to, func(r node.Route, e error) { route, err, done = r, e, true })
	})
	if !net.RunUntil(11*time.Second, func() bool { return done }) {
		err = errors.New("the trace never ended")
	}
	return route, err
}

func trace(t *testing.T, net *sim.Network, from, to identity.Name) node.Route {
	t.Helper()
	route, err := tryTrace(net, from, to)
	if err != nil {
		t.Fatal(err)
	}
	return route
}

func TestTrace(t *testing.T) {
	net := settled(t, 1, line(4)...)
	if r := trace(t, net, "n0", "n3"); !slices.Equal(r.Path, []identity.Name{"n1", "n2", "n3"}) || r.Hops != 3 || r.RoundTrip < 30*ms {
		t.Errorf("%+v", r)
	}
	if _, err := tryTrace(net, "n0", "nobody"); !errors.Is(err, node.ErrNoAnswer) {
		t.Errorf("a trace to nobody ended with %v", err)
	}
}

// The way from such a leaf to its anchors loses far more voltage than the way back.
func TestLeafOnAWeakLinkToAHubCanBeReached(t *testing.T) {
	for seed := range uint64(4) {
		weak := cable("hub", "leaf", 90*ms, 64)
		weak.Loss = 0.3
		links := []sim.Link{weak}
		for i := range 40 {
			links = append(links, cable("hub", nth(i), ms, 100_000))
		}
		deliver(t, settled(t, seed, links...), nth(0), "leaf", 30*time.Second)
	}
}

func TestNodesBesideABreakInARingFindNewAnchors(t *testing.T) {
	const nodes = 25
	var links []sim.Link
	for i := range nodes {
		links = append(links, cable(nth(i), nth((i+1)%nodes), 30*ms, 250))
	}
	for gone := 0; gone < nodes; gone += 2 {
		net := settled(t, 1, links...)
		net.Kill(nth(gone))
		before, after := nth((gone+nodes-1)%nodes), nth((gone+1)%nodes)
		net.Send(after, offer(before, 10))
		deliver(t, net, before, after, 30*time.Second)
	}
}

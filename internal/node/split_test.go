package node_test

import (
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/node"
)

func TestSplitForetellsWhatFriendsCarry(t *testing.T) {
	net := settled(t, 1, cable("from", "fast", 4*ms, 8000), cable("from", "slow", 7*ms, 4000), cable("from", "aside", 5*ms, 4000),
		cable("fast", "to", 5*ms, 4000), cable("slow", "to", 5*ms, 4000))
	const messages = 300
	for range messages {
		deliver(t, net, "from", "to", time.Second)
	}
	from := net.Node("from")
	before, split := from.Status(), from.Split(net.Now(), "to")
	if len(split) != 2 || split[0].Friend != "fast" || math.Abs(split[0].Share+split[1].Share-1) > 1e-9 {
		t.Fatalf("got %v", split)
	}
	for _, s := range split {
		if carried := float64(net.Node(s.Friend).Status().Forwarded) / messages; math.Abs(carried-s.Share) > 0.03 {
			t.Errorf("%s has a share of %.2f, and carried %.2f", s.Friend, s.Share, carried)
		}
	}
	if after := from.Status(); !reflect.DeepEqual(before, after) {
		t.Errorf("asking changed\n%+v\nto\n%+v", before, after)
	}
	if self, unknown := from.Split(net.Now(), "from"), from.Split(net.Now(), "nobody"); self != nil || unknown != nil {
		t.Errorf("got %v for the node itself, and %v for an unknown name", self, unknown)
	}
}

// awaitSplit asks as the API does.
func awaitSplit(net *sim.Network, from, to identity.Name) (split []node.Share) {
	for range 40 {
		if net.Do(from, func(n *node.Node, now time.Duration) { split = n.Split(now, to) }); split != nil {
			break
		}
		net.Run(50 * ms)
	}
	return split
}

func TestSplitGivesNoHopThatLeadsNowhere(t *testing.T) {
	for seed := range uint64(12) {
		name := func(kind string) identity.Name { return identity.Name(fmt.Sprint(kind, seed)) }
		a, b, c, d := name("house"), name("shelter"), name("clinic"), name("home")
		net := settled(t, seed, cable(a, b, ms, 1000), cable(b, c, ms, 1000), cable(a, d, ms, 1000), cable(d, c, ms, 1000))
		deliver(t, net, a, c, time.Second)
		net.Remove(d, c)
		net.Kill(b)
		for _, wait := range []time.Duration{30 * time.Second, time.Second, 10 * time.Second, 2 * time.Minute} {
			net.Run(wait)
			if split := awaitSplit(net, a, c); split != nil {
				t.Errorf("seed %d: after %v more, got %v", seed, wait, split)
			}
		}
		net.Start(b)
		if net.Run(30 * time.Second); awaitSplit(net, a, c) == nil {
			t.Errorf("seed %d: the way is back, but not shown", seed)
		}
	}
}

func TestSplitShowsAFarNameOnlyWhileItIsOn(t *testing.T) {
	links := line(40)
	for i := range links {
		links[i].Delay = 8 * ms
	}
	net, far := settled(t, 1, links...), nth(39)
	deliver(t, net, nth(0), far, 30*time.Second)
	for _, on := range []bool{true, false, true} {
		if !on {
			net.Kill(far)
		} else if !net.Running(far) {
			net.Start(far)
		}
		net.Run(30 * time.Second)
		for i := range 20 {
			if net.Run(time.Duration(i) * 1300 * ms); (awaitSplit(net, nth(0), far) != nil) != on {
				t.Errorf("look %d is wrong; the name is on: %v", i, on)
			}
		}
	}
}

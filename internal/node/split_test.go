package node_test

import (
	"math"
	"reflect"
	"testing"
	"time"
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

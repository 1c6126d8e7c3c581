package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/wire"
)

// Each of two landmarks believes that an absent node has left it for the other.
func TestASearchEndsInACircleOfForwardingAddresses(t *testing.T) {
	n := newNetwork(4, [3]int{0, 1, 10_000}, [3]int{1, 2, 10_000}, [3]int{2, 3, 10_000}, [3]int{3, 0, 10_000})
	anchors := []*station{n.stations[0], n.stations[2]}
	for i, s := range anchors {
		s.Landmark = s.id | 1
		s.Fields.Hold(n.now, s.Landmark, field.Top)
		s.Forwarding = func(wire.ID) Anchors { return Anchors{anchors[1-i].Landmark} }
	}
	n.run(5 * time.Second)
	p := &Packet{Kind: Signal, To: Address{ID: 2, Anchors: Anchors{anchors[0].Landmark}}, Payload: make([]byte, 40)}
	p.Shun(1)
	n.stations[1].Send(n.now, p)
	n.run(10 * time.Second)
	var stranded, dropped uint64
	for _, s := range n.stations {
		stranded, dropped = stranded+s.Stranded, dropped+s.HopLimitDrops
	}
	if stranded != 1 || dropped != 0 {
		t.Errorf("%d packets were given up, and %d reached the hop limit", stranded, dropped)
	}
}

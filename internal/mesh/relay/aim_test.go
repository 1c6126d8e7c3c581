package relay

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
)

// anchor makes landmarks of some nodes, and returns an address by which only they lead to another.
func (n *network) anchor(node int, at ...int) Address {
	to := Address{ID: n.stations[node].id}
	n.stations[node].Fields.Hold(n.now, to.ID, field.None)
	for i, l := range at {
		to.Anchors[i] = n.stations[l].id | 1
		n.stations[l].Landmark = to.Anchors[i]
		n.stations[l].Fields.Hold(n.now, to.Anchors[i], field.Top)
	}
	n.run(10 * time.Second)
	return to
}

// visits sends a packet from the first node. It returns the nodes that it came to, and how often it arrived.
func (n *network) visits(p *Packet) (nodes []int, arrivals int) {
	for i, s := range n.stations {
		s.Watch = func(step Step, _ *link.Link, _ *Packet) {
			if step == Came {
				nodes = append(nodes, i)
			} else if step == Arrived {
				arrivals++
			}
		}
	}
	n.sent++
	p.Payload = []byte{0, 0, 0, byte(n.sent)}
	n.stations[0].Send(n.now, p)
	n.run(200 * time.Millisecond)
	slices.Sort(nodes)
	return nodes, arrivals
}

func TestOnlyAwaitedShortPacketsLeaveTheCurrentForAQuickerWay(t *testing.T) {
	n := newNetwork(5, [3]int{0, 3, 250}, [3]int{0, 1, 20_000}, [3]int{1, 2, 20_000}, [3]int{2, 3, 20_000}, [3]int{3, 4, 1000})
	to := n.anchor(4, 3)
	if nodes, _ := n.visits(&Packet{Kind: Signal, To: to}); !slices.Equal(nodes, []int{3, 4}) {
		t.Errorf("a question came to %v", nodes)
	}
	for _, p := range []*Packet{{Kind: Body, To: to}, {Kind: Signal, Leisurely: true, To: to}, {Kind: Directory, Upkeep: true, To: to}} {
		if nodes, _ := n.visits(p); !slices.Equal(nodes, []int{1, 2, 3, 4}) {
			t.Errorf("a packet of kind %d came to %v", p.Kind, nodes)
		}
	}
}

func TestARationOfFarPacketsRaceByBothAnchorsAndArriveOnce(t *testing.T) {
	for _, kind := range []Kind{Signal, Directory} {
		n := newNetwork(7, [3]int{0, 1, 20_000}, [3]int{1, 2, 20_000}, [3]int{2, 5, 20_000}, [3]int{1, 3, 20_000}, [3]int{3, 4, 20_000},
			[3]int{4, 5, 20_000}, [3]int{0, 6, 20_000})
		n.anchor(5, 6, 0)
		to := n.anchor(5, 2, 4)
		for i := range farBurst + 1 {
			want := []int{1, 2, 3, 4, 5, 5}
			if i == farBurst {
				want = []int{1, 2, 5}
			}
			if nodes, arrivals := n.visits(&Packet{Kind: kind, To: to}); !slices.Equal(nodes, want) || arrivals != 1 {
				t.Errorf("packet %d came to %v, and arrived %d times", i, nodes, arrivals)
			}
		}
		if n.run(5 * time.Second); slices.ContainsFunc(n.stations, func(s *station) bool { return s.Held() > 0 }) {
			t.Error("a packet is still held")
		}
	}
}

func TestAPacketLosesItsAimsBeforeAFriendThatWouldIgnoreThem(t *testing.T) {
	r, _ := testRelay() // its links have no session, and so count as those of 891f273
	p := &Packet{Kind: Signal, aims: allAnchors}
	if r.enqueue(0, 0, p); readOne(new(phrases), parcelOf(p), 1).aims != 0 {
		t.Error("it has kept them")
	}
}

package relay

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// racecourse has two ways from node 1 to node 5, past anchors of node 6. The nearer anchor, 2, is on the slower way.
func racecourse() (*network, Address) {
	n := newNetwork(9, [3]int{0, 1, 20_000}, [3]int{1, 2, 20_000}, [3]int{2, 7, 250}, [3]int{7, 8, 250}, [3]int{8, 5, 250},
		[3]int{1, 3, 20_000}, [3]int{3, 4, 20_000}, [3]int{4, 5, 20_000}, [3]int{5, 6, 20_000})
	for _, i := range []int{0, 1, 2, 4} {
		s := n.stations[i]
		s.Landmark = s.id | 1
		s.Fields.Hold(n.now, s.Landmark, field.Top)
	}
	n.run(10 * time.Second)
	n.loss = 0
	end := n.stations[6]
	end.host = &catcher{station: end}
	end.Fields.Hold(n.now, end.id, field.None)
	n.run(10 * time.Second)
	for from, to := range map[int]int{2: 7, 7: 8, 8: 5, 4: 5, 5: 6} {
		s := n.stations[from]
		s.Tether(n.now, s.Links.Find(n.stations[to].id).Slot, &Packet{From: end.id})
	}
	return n, Address{end.id, Anchors{n.stations[2].Landmark, n.stations[4].Landmark}}
}

func TestARationOfFarPacketsRaceByBothAnchorsAndArriveOnce(t *testing.T) {
	for _, kind := range []Kind{Signal, Directory} {
		n, to := racecourse()
		for i := range farBurst + 1 {
			want := []int{1, 2, 3, 4, 5, 5, 6, 6, 7, 8}
			if i == farBurst {
				want = []int{1, 2, 5, 6, 7, 8}
			}
			nodes := n.visits(&Packet{Kind: kind, To: to})
			if arrived := len(n.stations[6].host.(*catcher).got); !slices.Equal(nodes, want) || arrived != i+1 {
				t.Errorf("packet %d came to %v, and %d have arrived", i, nodes, arrived)
			}
		}
		if n.run(5 * time.Second); slices.ContainsFunc(n.stations, func(s *station) bool { return s.Held() > 0 }) {
			t.Error("a packet is still held")
		}
	}
}

func TestTheReplyToARaceRetracesTheWinner(t *testing.T) {
	n, to := racecourse()
	n.visits(&Packet{Kind: Signal, FromAnchors: Anchors{1}, To: to})
	var nodes []int
	for i, s := range n.stations {
		s.Watch = func(step Step, _ *link.Link, p *Packet) {
			if step == Left && p.backBy != 0 {
				nodes = append(nodes, i)
			}
		}
	}
	n.stations[6].Send(n.now, &Packet{Kind: Signal, To: Address{ID: n.stations[0].id}})
	if n.run(time.Second); !slices.Equal(nodes, []int{6, 5, 4, 3, 1}) {
		t.Errorf("it retraced %v", nodes)
	}
}

func TestNoRivalStartsWhileProcessorsLag(t *testing.T) {
	n, to := racecourse()
	n.waited = 5 * firstLag
	for range 50 {
		n.send(0, 3)
		n.send(3, 0)
		n.run(100 * time.Millisecond)
	}
	if nodes := n.visits(&Packet{Kind: Signal, To: to}); !slices.Equal(nodes, []int{1, 2, 5, 6, 7, 8}) {
		t.Errorf("it came to %v", nodes)
	}
}

// Questions for a node's record are the same from every asker.
func TestLikePacketsOfTwoSendersAreNotOneRace(t *testing.T) {
	n, to := racecourse()
	for _, from := range []wire.ID{100, 102} {
		s, p := n.stations[0], &Packet{Kind: Directory, From: from, To: to, Payload: []byte{0, 0, 0, 1}}
		p.far = s.goesFar(n.now, p)
		s.takeAim(p)
		s.admit(n.now, p)
	}
	n.run(time.Second)
	if arrived := len(n.stations[6].host.(*catcher).got); arrived != 2 {
		t.Errorf("%d have arrived", arrived)
	}
}

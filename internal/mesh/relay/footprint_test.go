package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
)

// A catcher keeps what arrives at a station, and takes each directory packet for a tether.
type catcher struct {
	*station
	got []*Packet
}

func (c *catcher) Arrived(_ time.Duration, p *Packet) { c.got = append(c.got, p) }

func (c *catcher) Seen(now time.Duration, from *link.Link, p *Packet) {
	if p.Kind == Directory {
		c.Tether(now, from.Slot, p)
	}
}

// lineToAHiddenNode returns the ends of a line. The first has no field.
func lineToAHiddenNode() (n *network, hidden, far *catcher) {
	n = newNetwork(4, [3]int{0, 1, 1000}, [3]int{1, 2, 1000}, [3]int{2, 3, 1000})
	for _, s := range n.stations {
		s.host = &catcher{station: s}
	}
	hidden, far = n.stations[0].host.(*catcher), n.stations[3].host.(*catcher)
	hidden.Fields.Hold(n.now, hidden.id, field.None)
	n.run(10 * time.Second)
	return n, hidden, far
}

func TestOnePromptAnswerRetracesAQuestion(t *testing.T) {
	for after, want := range map[time.Duration]int{footprintLife / 2: 1, 2 * footprintLife: 0} {
		n, hidden, far := lineToAHiddenNode()
		hidden.Send(n.now, &Packet{Kind: Signal, FromAnchors: Anchors{1}, To: Address{ID: far.id}})
		n.run(after)
		for _, kind := range []Kind{Body, Signal, Signal} {
			far.Send(n.now, &Packet{Kind: kind, To: Address{ID: hidden.id}})
		}
		if n.run(time.Second); len(hidden.got) != want || want > 0 && hidden.got[0].Kind != Signal {
			t.Errorf("after %v, %d packets came back, want %d", after, len(hidden.got), want)
		}
	}
}

func TestAPathIsRetracedForOneExchangeAndNoLonger(t *testing.T) {
	n, from, to := lineToAHiddenNode()
	for crossing := range 2 + mostReturns {
		before := len(to.got)
		from.Send(n.now, &Packet{Kind: Signal, FromAnchors: Anchors{1}, To: Address{ID: to.id}})
		retraced := false
		n.stations[2].Watch = func(step Step, _ *link.Link, p *Packet) { retraced = retraced || step == Left && p.backBy != 0 }
		n.run(footprintLife / 2)
		if want := crossing > 0 && crossing <= mostReturns; len(to.got) != before+1 || retraced != want {
			t.Fatalf("crossing %d: %d arrived, and retraced is %v", crossing, len(to.got)-before, retraced)
		}
		from, to = to, from
	}
}

func TestATetherTakesMailFromALandmarkForAWhile(t *testing.T) {
	for after, want := range map[time.Duration]int{tetherLife / 2: 2, tetherLife + time.Second: 0} {
		n, hidden, far := lineToAHiddenNode()
		far.Landmark = far.id | 1
		hidden.Send(n.now, &Packet{Kind: Directory, Upkeep: true, To: Address{ID: far.id}})
		n.run(after)
		for _, kind := range []Kind{Body, Signal, Directory} {
			far.Send(n.now, &Packet{Kind: kind, Upkeep: kind == Directory, To: Address{ID: hidden.id}})
		}
		if n.run(time.Second); len(hidden.got) != want {
			t.Errorf("after %v, %d packets came, want %d", after, len(hidden.got), want)
		}
	}
}

func TestAPacketThatMeetsABrokenTetherTriesTheNextAnchor(t *testing.T) {
	n := newNetwork(5, [3]int{0, 1, 1000}, [3]int{1, 2, 1000}, [3]int{2, 3, 1000}, [3]int{3, 4, 1000}, [3]int{4, 0, 1000})
	hidden, first, next := &catcher{station: n.stations[0]}, n.stations[2], n.stations[3]
	hidden.host = hidden
	hidden.Fields.Hold(n.now, hidden.id, field.None)
	n.stations[1].Links.Remove(n.now, 0)
	for _, s := range []*station{first, next} {
		s.Landmark = s.id | 1
		s.Fields.Hold(n.now, s.Landmark, field.Top)
	}
	n.run(10 * time.Second)
	first.Tether(n.now, 0, &Packet{From: hidden.id})
	next.Tether(n.now, 1, &Packet{From: hidden.id})
	n.stations[4].Tether(n.now, 1, &Packet{From: hidden.id})
	first.Send(n.now, &Packet{Kind: Signal, To: Address{hidden.id, Anchors{first.Landmark, next.Landmark}}})
	if n.run(time.Second); len(hidden.got) != 1 {
		t.Fatalf("%d packets came", len(hidden.got))
	}
}

func TestAPacketLeavesACircleOfTethers(t *testing.T) {
	for name, circle := range map[string][]int{"two": {2, 3}, "three": {2, 3, 4}} {
		for _, packets := range []int{1, 5} {
			n := newNetwork(5, [3]int{0, 1, 1000}, [3]int{1, 2, 1000}, [3]int{2, 3, 1000}, [3]int{3, 4, 1000}, [3]int{4, 2, 1000})
			hidden, next, first := &catcher{station: n.stations[0]}, n.stations[1], n.stations[3]
			hidden.host = hidden
			hidden.id += 2 // nobody has heard of its field, so no hop is a slip
			for _, s := range []*station{first, next} {
				s.Landmark = s.id | 1
				s.Fields.Hold(n.now, s.Landmark, field.Top)
			}
			n.run(10 * time.Second)
			next.Tether(n.now, 0, &Packet{From: hidden.id})
			for i, at := range circle {
				s := n.stations[at]
				s.Tether(n.now, s.friendSlot(n.stations[circle[(i+1)%len(circle)]].id), &Packet{From: hidden.id})
			}
			for i := range packets {
				first.Send(n.now, &Packet{Kind: Body, To: Address{hidden.id, Anchors{first.Landmark, next.Landmark}}, Payload: []byte{byte(i)}})
			}
			if n.run(2 * time.Second); len(hidden.got) != packets {
				t.Errorf("%d of %d packets came out of a circle of %s", len(hidden.got), packets, name)
			}
		}
	}
}

func TestALongTetherCarriesMailWhereItsFieldWasWithdrawn(t *testing.T) {
	const hops = 2 * mostSlips
	var links [][3]int
	for i := range hops {
		links = append(links, [3]int{i, i + 1, 1000})
	}
	n := newNetwork(hops+1, links...)
	end := n.stations[0]
	end.Fields.Hold(n.now, end.id, field.None)
	n.run(15 * time.Second)
	for i, s := range n.stations[1:] {
		if s.Fields.Level(end.id) != field.None {
			t.Fatal("the field is still there")
		}
		s.Tether(n.now, s.friendSlot(n.stations[i].id), &Packet{From: end.id})
	}
	n.send(hops, 0)
	n.expectAll(t, 2*time.Second)
}

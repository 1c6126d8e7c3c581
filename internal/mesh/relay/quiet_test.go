package relay

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/wire"
)

func TestAdvertsAndWaitingMailShareALink(t *testing.T) {
	const kbitPerS, seconds = 128, 10
	n := newNetwork(2, [3]int{0, 1, kbitPerS})
	from := n.stations[0]
	for range 2000 {
		n.send(0, 1)
	}
	before, adverts := from.Links.At(0).MailBytes, from.Fields.AdvertsSent
	for step := range field.Level(10 * seconds) {
		for id := range wire.ID(500) { // far more news than the link can carry
			from.Fields.Hold(n.now, 2+2*id, field.Top/2+step*2*field.Neper)
		}
		n.run(100 * time.Millisecond)
	}
	share := float64(from.Links.At(0).MailBytes-before) * 8 / 1000 / seconds / kbitPerS
	if told := from.Fields.AdvertsSent - adverts; share < 0.7 || told < 500 {
		t.Errorf("mail had %.2f of the link, and %d adverts were sent", share, told)
	}
}

// Each node of a ring believes that the next is far above it, and is never told otherwise.
func TestABodyThatCirclesIsGivenUpLongBeforeTheHopLimit(t *testing.T) {
	const nodes, nobody = 5, wire.ID(2)
	var links [][3]int
	for i := range nodes {
		links = append(links, [3]int{i, (i + 1) % nodes, 8000})
	}
	n := newNetwork(nodes, links...)
	liar := field.NewTable(0, func(int) {})
	liar.Grow(1)
	liar.Connect(0, 0, field.NewCable(0, 1), true)
	liar.Hold(0, nobody, field.Top/2)
	lie := liar.Tell(0, nil, 100)
	mislead := func() {
		for i, s := range n.stations {
			if err := s.Fields.Hear(n.now, s.Links.Find(n.stations[(i+1)%nodes].id).Slot, lie); err != nil {
				t.Fatal(err)
			}
		}
	}
	mislead()
	n.stations[0].Send(n.now, &Packet{To: Address{ID: nobody}, Payload: make([]byte, 4)})
	n.beforeEach = mislead
	n.run(time.Second)
	if !slices.ContainsFunc(n.stations, func(s *station) bool { return s.Held() > 0 }) {
		t.Error("it was given up before a repair could have come")
	}
	n.run(9 * time.Second)
	var hops, stranded, dropped uint64
	for _, s := range n.stations {
		hops, stranded, dropped = hops+s.Forwarded, stranded+s.Stranded, dropped+s.HopLimitDrops
	}
	if hops < nodes || hops > HopLimit/8 || stranded != 1 || dropped > 0 {
		t.Errorf("%d hops, %d stranded, and %d at the hop limit", hops, stranded, dropped)
	}
}

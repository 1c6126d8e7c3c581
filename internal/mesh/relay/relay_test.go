package relay

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

type testHost struct{ arrived []*Packet }

func (*testHost) Transmit(link.Endpoint, []byte)              {}
func (*testHost) Seen(time.Duration, *link.Link, *Packet)     {}
func (*testHost) LinkChanged(time.Duration, *link.Link, bool) {}
func (h *testHost) Arrived(_ time.Duration, p *Packet)        { h.arrived = append(h.arrived, p) }

func testRelay() (*Relay, *testHost) {
	host := &testHost{}
	r := New(identity.Self{Certificate: identity.Certificate{Name: "relay"}}, identity.Seed{}, host)
	for _, name := range []identity.Name{"a", "b", "c"} {
		r.AddFriend(identity.Certificate{Name: name})
	}
	return r, host
}

func parcelOf(p *Packet) []byte { return new(phrases).append([]byte{parcelPackets}, p, 0, time.Minute) }

func TestRotorStaysWithinAFewPacketsOfTheShares(t *testing.T) {
	r, _ := testRelay()
	dice := rand.New(rand.NewPCG(1, 1))
	var owed [3]float64
	for range 20_000 { // each turn is another field's, with other shares
		size, sum := 30+dice.IntN(900), 0.0
		var currents []field.Current
		for _, slot := range dice.Perm(3)[:1+dice.IntN(3)] {
			currents = append(currents, field.Current{Slot: slot, Amps: 0.1 + dice.Float64()})
			sum += currents[len(currents)-1].Amps
		}
		for _, c := range currents {
			owed[c.Slot] += float64(size) * c.Amps / sum
		}
		taker, _ := r.turnRotor(currents, size)
		owed[taker] -= float64(size)
		for slot, bytes := range owed {
			if math.Abs(bytes) > 2*930 {
				t.Fatalf("link %d is %.0f bytes off its share", slot, bytes)
			}
		}
	}
}

func TestRotorPrunesTinyShares(t *testing.T) {
	r, _ := testRelay()
	for range 1000 {
		if slot, _ := r.turnRotor([]field.Current{{Slot: 0, Amps: 1}, {Slot: 1, Amps: leastShare / 2}}, 100); slot != 0 {
			t.Fatal("a tiny share got a packet")
		}
	}
}

func TestLightSenderAndSignalsPassAFlood(t *testing.T) {
	r, _ := testRelay()
	for range 100 {
		r.enqueue(0, 0, &Packet{From: 2, Payload: make([]byte, 500)})
	}
	r.dequeue(0, 0, nil)
	r.enqueue(0, 0, &Packet{From: 4, Payload: make([]byte, 500)})
	r.enqueue(0, 0, &Packet{From: 6, Kind: Signal})
	if a, b, c := r.dequeue(0, 0, nil), r.dequeue(0, 0, nil), r.dequeue(0, 0, nil); a.From != 6 || b.From != 4 && c.From != 4 {
		t.Fatalf("served senders %d, %d, %d", a.From, b.From, c.From)
	}
}

func TestOnlyALightSenderIsToldAsItsBodyJoinsALongQueue(t *testing.T) {
	r, _ := testRelay()
	join := func(from wire.ID) {
		p := &Packet{From: from, To: Address{ID: 1000}, Hops: 1, Payload: make([]byte, 500)}
		r.takeCustody(0, p)
		r.enqueue(0, 0, p)
	}
	for r.wait(0) < 2*longQueue {
		join(2)
	}
	join(4)
	join(4)
	if len(r.stranded) != 1 || r.stranded[0].Kind != Notice || r.stranded[0].To.ID != 4 {
		t.Fatalf("the notices were %+v", r.stranded)
	}
}

func TestARelayHoldsOneNoticeOfEachFlow(t *testing.T) {
	r, _ := testRelay()
	for i := range 100 {
		sender, destination := wire.ID(2+i%2*2), wire.ID(10+i%3*2)
		r.admit(0, &Packet{Kind: Notice, From: wire.ID(100 + 2*i), To: Address{ID: sender}, Payload: append(wire.AppendID(nil, destination), byte(i))})
	}
	if r.Held() != 6 {
		t.Fatalf("%d notices of 6 flows are held", r.Held())
	}
	if r.Advance(strandedPatience); r.Held() != 0 {
		t.Fatalf("%d are held after all have gone", r.Held())
	}
}

func TestHopLimit(t *testing.T) {
	r, host := testRelay()
	for _, to := range []wire.ID{r.id, 2} {
		for _, hops := range []int{HopLimit - 1, HopLimit} { // one more on arrival
			(*carrier)(r).Deliver(0, 0, 1, parcelOf(&Packet{To: Address{ID: to}, Hops: hops}))
		}
	}
	if r.Advance(0); len(host.arrived) != 1 || host.arrived[0].Hops != HopLimit || r.HopLimitDrops != 1 || r.BadParcels != 2 || r.Held() != 0 {
		t.Fatalf("%d arrived, %d held, counters %+v", len(host.arrived), r.Held(), r.Counters)
	}
}

func TestFullRelayAdmitsOnlyBodiesThatCameFurther(t *testing.T) {
	full, _ := testRelay()
	friend, _ := testRelay()
	full.ports[0].state = link.Up
	for i := range closeAt {
		full.admit(0, &Packet{To: Address{ID: wire.ID(2 * i)}, Hops: 5})
	}
	(*carrier)(friend).Deliver(0, 0, 1, full.ports[0].pressure.next(full.load.gate))
	friend.enqueue(0, 0, &Packet{Hops: 4})
	friend.enqueue(0, 0, &Packet{Hops: 5})
	if a, b := friend.dequeue(0, 0, nil), friend.dequeue(0, 0, nil); a == nil || a.Hops != 5 || b != nil {
		t.Fatalf("sent %+v and %+v", a, b)
	}
	full.Advance(strandedPatience)
	(*carrier)(friend).Deliver(0, 0, 2, full.ports[0].pressure.next(full.load.gate))
	if friend.dequeue(0, 0, nil) == nil {
		t.Fatal("the gate stayed closed after the relay emptied")
	}
}

func FuzzParcel(f *testing.F) {
	f.Add(parcelOf(&Packet{Kind: Signal, Congested: true, Urgent: true, Cramped: true, aside: aside{7, 3, true}, From: 4, To: Address{2, Anchors{3, 5}}, Payload: []byte("xy"), Head: 1}))
	f.Add([]byte{parcelPressure, 3, 1, 0, 0, 0, 0, 0, 2, 1})
	f.Add([]byte{parcelAdverts, 0, 0, 0, 0, 0, 3, 9, 0})
	f.Fuzz(func(t *testing.T, parcel []byte) {
		r, _ := testRelay()
		(*carrier)(r).Deliver(0, 0, 1, parcel)
		if r.Advance(time.Minute); r.Held() != 0 {
			t.Fatal("a packet with no route is still held")
		}
		if p := readOne(new(phrases), parcel, 1); p != nil && p.Hops < HopLimit && len(parcel) < link.MaxParcel/2 {
			again := readOne(new(phrases), parcelOf(p), 1)
			if p.Hops, p.spelt = p.Hops+1, nil; !reflect.DeepEqual(p, again) {
				t.Fatalf("%+v came back as %+v", p, again)
			}
		}
	})
}

func TestKeepersAnswerPassesItsOwnCopies(t *testing.T) {
	r, _ := testRelay()
	for range 24 {
		r.enqueue(0, 0, &Packet{From: 2, Kind: Keeping, Payload: make([]byte, 900)})
	}
	answer := &Packet{From: 2, Kind: Keeping, Payload: make([]byte, 100)}
	r.enqueue(0, 0, answer)
	if first, second := r.dequeue(0, 0, nil), r.dequeue(0, 0, nil); first != answer && second != answer {
		t.Fatal("it waited behind them")
	}
}

func TestKeepersReplyPassesItsOwnShortCopies(t *testing.T) {
	r, _ := testRelay()
	for range 24 {
		r.enqueue(0, 0, &Packet{From: 2, Kind: Keeping, Payload: make([]byte, 110), Head: 9})
	}
	reply := &Packet{From: 2, Kind: Keeping, Payload: make([]byte, 177), Head: 145} // with a certificate
	r.enqueue(0, 0, reply)
	if !slices.Contains([]*Packet{r.dequeue(0, 0, nil), r.dequeue(0, 0, nil), r.dequeue(0, 0, nil)}, reply) {
		t.Fatal("it waited behind them")
	}
}

func TestKeepersCopiesGetHalfOfAFloodedLink(t *testing.T) {
	r, _ := testRelay()
	for i := range 200 {
		r.enqueue(0, 0, &Packet{From: wire.ID(4 + 2*i), Payload: make([]byte, 900)})
		r.enqueue(0, 0, &Packet{From: 2, Kind: Keeping, Payload: make([]byte, 900)})
	}
	copies := 0
	for range 100 {
		if r.dequeue(0, 0, nil).Kind == Keeping {
			copies++
		}
	}
	if copies != 50 {
		t.Fatalf("%d of 100 packets were copies", copies)
	}
}

func TestABodyAvoidsAFriendThatHasStoppedItUnlessAllHave(t *testing.T) {
	r, _ := testRelay()
	p := &Packet{To: Address{ID: 1000}}
	ways := func(stopped int) []field.Current {
		r.ports[stopped].stops = map[wire.ID]time.Duration{p.To.ID: wire.Never}
		return r.unstopped(p, []field.Current{{Slot: 0, Amps: 9}, {Slot: 1, Amps: 1}})
	}
	if one, both := ways(0), ways(1); len(one) != 1 || one[0].Slot != 1 || len(both) != 2 {
		t.Errorf("the ways are %v, and then %v", one, both)
	}
}

func TestOnlyABodyThatWaitedAmongSeveralIsMarked(t *testing.T) {
	r, _ := testRelay()
	for range 5 {
		r.enqueue(0, 0, &Packet{From: 2})
	}
	for i, now := range []time.Duration{markedAfter / 2, 2 * markedAfter, 2 * markedAfter} {
		p := r.dequeue(now, 0, nil)
		if r.wrap(now, 0, nil, p); p.Congested != (i == 1) {
			t.Errorf("body %d is marked: %v", i, p.Congested)
		}
	}
}

func TestAnIdleLinkLosesItsPriceWithinSeconds(t *testing.T) {
	var p Price
	for range 100 {
		p.Step(1, time.Second, PriceStep)
	}
	for range 15 * time.Second / PriceStep {
		p.Step(0, 0, PriceStep)
	}
	if p.Nepers > 0 {
		t.Errorf("it is still %.1f nepers", p.Nepers)
	}
}

func TestAFriendsCatchUpGetsMostOfTheCopiesLane(t *testing.T) {
	r, _ := testRelay()
	for i := range 200 {
		r.enqueue(0, 0, &Packet{From: 2, Kind: Keeping, Reply: i >= 100, Payload: make([]byte, 900)})
	}
	replies := 0
	for range 100 {
		if r.dequeue(0, 0, nil).Reply {
			replies++
		}
	}
	if replies < 70 || replies > 80 {
		t.Errorf("it had %d turns of 100", replies)
	}
}

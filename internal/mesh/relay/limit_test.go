package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

func (r *Relay) queueBody(from wire.ID, behind int) {
	p := &Packet{From: from, To: Address{ID: 1000 + from}, Payload: make([]byte, 900), Behind: behind}
	r.takeCustody(0, p)
	r.enqueue(0, 0, p)
}

// The link is taken to carry about 175 kB soon enough.
func TestALinkSharesItsRoomAmongThoseWhoWantMore(t *testing.T) {
	for _, c := range []struct{ heavy, behind, allowed int }{{0, 0, 4 << 20}, {2, 50_000, 4 << 20}, {1, 1 << 20, 256 << 10}, {2, 1 << 20, 64 << 10}, {20, 1 << 20, 4 << 10}} {
		r, _ := testRelay()
		for i := range 30 {
			r.queueBody(wire.ID(2*i), 0)
		}
		for i := range c.heavy {
			r.queueBody(wire.ID(100+2*i), c.behind)
		}
		if r.weigh(time.Second, r.Links.At(0)); Allowance(r.ports[0].limit) != c.allowed {
			t.Errorf("%+v: it allows %d", c, Allowance(r.ports[0].limit))
		}
	}
}

func TestALimitOutlastsAnEmptyQueueWhileSendersHaveMore(t *testing.T) {
	r, _ := testRelay()
	for i := range 20 {
		r.queueBody(wire.ID(2*i), 1<<20)
	}
	now := time.Second
	r.weigh(now, r.Links.At(0))
	for loaded := r.ports[0].limit; r.Queued(0) > 0; r.pack(now, 0) {
		if r.weigh(now, r.Links.At(0)); loaded.Load == 0 {
			t.Fatal("the link is not loaded")
		}
	}
	for ; r.weigh(now, r.Links.At(0)); now += PriceStep {
		if now < declaredFor && r.ports[0].limit.Load == 0 || now > time.Minute {
			t.Fatalf("after %s the limit is %v", now, r.ports[0].limit)
		}
	}
	if r.ports[0].limit != (field.Limit{}) || now < declaredFor || now > declaredFor+2*easeGap {
		t.Errorf("after %s the limit is %v", now, r.ports[0].limit)
	}
}

func TestFreshLightMailPassesBacklogsAndIsNotRefusedForThem(t *testing.T) {
	for _, old := range []bool{false, true} {
		r, _ := testRelay()
		for i := range 1000 {
			p := &Packet{From: wire.ID(2 * i), To: Address{ID: wire.ID(2 * i)}, Payload: make([]byte, 900), Old: old}
			if !old {
				p.Behind = 2 * Light
			}
			r.enqueue(0, 0, p)
		}
		r.queueBody(5000, 0)
		if r.weigh(time.Second, r.Links.At(0)); r.ports[0].limit.Load != field.MostLimit-1 {
			t.Errorf("the limit is %v", r.ports[0].limit)
		}
		if a, b := r.dequeue(0, 0, nil), r.dequeue(0, 0, nil); a.From != 5000 && b.From != 5000 {
			t.Errorf("it waits behind bodies (old: %v)", old)
		}
		for i := range 1000 {
			r.queueBody(wire.ID(6000+2*i), 0)
		}
		if r.weigh(2*time.Second, r.Links.At(0)); r.ports[0].limit.Load != field.MostLimit {
			t.Errorf("with too much light mail, the limit is %v", r.ports[0].limit)
		}
	}
}

func (r *Relay) notices(t *testing.T) (delays []Delay) {
	for _, p := range r.stranded {
		if p.Kind == Notice {
			d, err := ParseDelay(append(p.Payload, "of a later version"...))
			if delays = append(delays, d); err != nil {
				t.Error(err)
			}
		}
	}
	return delays
}

func TestARepeatDoesNotJoinItsOriginal(t *testing.T) {
	r, _ := testRelay()
	r.ports[0].state, r.ports[0].limit = link.Up, field.Limit{Thin: 3, Load: 9}
	r.queueBody(2, 0)
	repeat := func(from wire.ID) { r.admit(0, &Packet{From: from, To: Address{ID: 1000 + from}, Repeat: true}) }
	repeat(2)
	if told := r.notices(t); r.load.bodies != 1 || len(told) != 1 || told[0].To != 1002 || told[0].Next == 0 || told[0].Limit != r.ports[0].limit {
		t.Fatalf("%d bodies are held, and the sender is told %+v", r.load.bodies, told)
	}
	repeat(4) // it has no original here, and is stranded
	repeat(4) // a stranded one may never move
	if r.load.bodies != 3 {
		t.Errorf("%d bodies are held", r.load.bodies)
	}
}

func TestARepeatFollowsAnOriginalThatHasJustLeftByAQuickLink(t *testing.T) {
	r, _ := testRelay()
	r.ports[0].state = link.Up
	r.takeCustody(0, &Packet{From: 2, To: Address{ID: 1002}})
	r.admit(0, &Packet{From: 2, To: Address{ID: 1002}, Repeat: true})
	if told := r.notices(t); r.load.bodies != 2 || len(told) > 0 {
		t.Errorf("%d bodies are held, and the sender is told %+v", r.load.bodies, told)
	}
}

func TestOnlyAPatientSenderIsToldOfABodyThatIsGivenUp(t *testing.T) {
	r, _ := testRelay()
	r.admit(0, &Packet{From: 2, To: Address{ID: 1002}, Hops: 1, Patient: true})
	r.admit(0, &Packet{From: 4, To: Address{ID: 1004}, Hops: 1})
	now := time.Duration(0)
	for ; r.Stranded == 0; now += 100 * time.Millisecond {
		r.Advance(now)
	}
	if told := r.notices(t); len(told) != 1 || told[0] != (Delay{To: 1002}) {
		t.Errorf("the sender is told %+v", told)
	}
}

func TestARepeatAtANodeWithNoFriendIsStranded(t *testing.T) {
	r := New(identity.Self{Certificate: identity.Certificate{Name: "alone"}}, identity.Seed{}, &testHost{})
	r.Send(0, &Packet{To: Address{ID: 7}})
	r.Send(0, &Packet{To: Address{ID: 7}, Repeat: true})
	if len(r.stranded) != 2 {
		t.Errorf("%d bodies are stranded", len(r.stranded))
	}
}

func TestRepeatsOfALookUpDoNotPileUp(t *testing.T) {
	r, _ := testRelay()
	for range 5 {
		r.SendBy(0, 0, &Packet{Kind: Directory, To: Address{ID: 5}, Payload: []byte("who")})
	}
	if r.Queued(0) != 1 {
		t.Errorf("%d wait", r.Queued(0))
	}
}

func TestAQueueTurnsTheCurrentBeforeAnyPriceDoes(t *testing.T) {
	r := newNetwork(3, [3]int{0, 1, 250}, [3]int{0, 2, 250}).stations[0].Relay
	for range 5 {
		r.enqueue(0, 0, &Packet{From: 2, Payload: make([]byte, 900)})
	}
	currents := []field.Current{{Slot: 0, Amps: 9}, {Slot: 1, Amps: 1}}
	if r.resistQueues(currents); field.Strongest(currents).Slot != 1 {
		t.Errorf("the currents are %v", currents)
	}
}

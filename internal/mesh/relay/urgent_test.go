package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

func TestUrgentBodyPassesAFloodAndItsStops(t *testing.T) {
	n := newNetwork(4, [3]int{0, 1, 20000}, [3]int{1, 2, 20000}, [3]int{2, 3, 250})
	for range 2000 {
		n.send(0, 3)
	}
	for range 10 {
		n.run(300 * time.Millisecond)
		ordinary, urgent := n.send(0, 3), n.sendAs(0, 3, true)
		if n.run(200 * time.Millisecond); n.arrived[urgent] == 0 || n.arrived[ordinary] != 0 {
			t.Fatalf("the urgent body arrived at %v, and the ordinary one at %v", n.arrived[urgent], n.arrived[ordinary])
		}
	}
	n.expectAll(t, time.Minute)
}

func TestUrgentBodiesLeaveAFifthOfALink(t *testing.T) {
	r, _ := testRelay()
	for i := range 1000 {
		r.enqueue(0, 0, &Packet{From: wire.ID(2 * i), Urgent: i%2 == 0, Payload: make([]byte, 500)})
	}
	urgent := 0
	for range 500 {
		if r.dequeue(0, 0, nil).Urgent {
			urgent++
		}
	}
	if urgent < 398 || urgent > 402 {
		t.Fatalf("%d of 500 were urgent", urgent)
	}
}

func TestRelayAllowsEachSenderOnlySoManyUrgentBodies(t *testing.T) {
	r, _ := testRelay()
	admitted := func(now time.Duration, from wire.ID, bodies int) (urgent int) {
		for range bodies {
			p := &Packet{From: from, To: Address{ID: 2}, Hops: 1, Urgent: true}
			if r.admit(now, p); p.Urgent {
				urgent++
			}
		}
		return urgent
	}
	if first, other, later := admitted(0, 4, 1000), admitted(0, 6, 1), admitted(10*UrgentGap, 4, 100); first != UrgentBurst || other != 1 || later != 10 {
		t.Errorf("%d at first, %d of another sender, and %d later", first, other, later)
	}
	for from := range wire.ID(2 * mostUrgentSenders) {
		admitted(time.Minute, 8+2*from, 1)
	}
	if len(r.urgent.bySender) > mostUrgentSenders || admitted(time.Hour, 4, 1) != 1 {
		t.Errorf("%d senders are remembered", len(r.urgent.bySender))
	}
}

// A relay cannot check a body's sender, so the first bodies here stand for forged ones.
func TestNobodyCanSpendAnothersUrgentAllowance(t *testing.T) { forgeUrgentBodies(t, 1) }

func TestNobodyCanSpendAnothersUrgentAllowanceOnItsOwnLink(t *testing.T) {
	knownissue.Expect(t, "A member who lies can stop other people's mail")
	forgeUrgentBodies(t, 2)
}

func forgeUrgentBodies(t *testing.T, cameBy int) {
	r, _ := testRelay()
	for range UrgentBurst {
		r.admit(0, &Packet{From: 4, To: Address{ID: 2}, Hops: 1, Urgent: true, cameBy: cameBy})
	}
	genuine := &Packet{From: 4, To: Address{ID: 2}, Hops: 1, Urgent: true, cameBy: 2}
	if r.admit(0, genuine); !genuine.Urgent {
		t.Fatal("bodies that were forged in a sender's name have made its own ordinary")
	}
}

func TestGateClosesToUrgentBodiesLast(t *testing.T) {
	full, _ := testRelay()
	friend, _ := testRelay()
	full.ports[0].state = link.Up
	seq := uint32(0)
	passes := func(held, hops int) bool {
		for full.load.bodies < held {
			full.admit(0, &Packet{To: Address{ID: wire.ID(2 * full.load.bodies)}, Hops: 5})
		}
		seq++
		(*carrier)(friend).Deliver(0, 0, seq, full.ports[0].pressure.next(full.load.gate))
		friend.enqueue(0, 0, &Packet{Hops: hops, Urgent: true})
		return friend.dequeue(0, 0, nil) != nil
	}
	if a, b, c := passes(closeAt, 0), passes(closeAt+urgentRoom, 4), passes(closeAt+urgentRoom, 5); !a || b || !c {
		t.Fatalf("at the first gate it passed: %t; at the second: %t; and having come further: %t", a, b, c)
	}
}

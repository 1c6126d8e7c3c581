package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

func TestAReceiptWaitsForCompanyOnlyWhereOthersWrite(t *testing.T) {
	n := newNetwork(3, [3]int{0, 1, 1000}, [3]int{1, 2, 1000})
	home, left := n.stations[0], map[*Packet]time.Duration{}
	home.Watch = func(step Step, _ *link.Link, p *Packet) {
		if step == Left {
			left[p] = n.now
		}
	}
	send := func(to int, leisurely bool) *Packet {
		p := &Packet{Kind: Signal, Leisurely: leisurely, To: Address{ID: n.stations[to].id}, Payload: []byte("signal")}
		home.Send(n.now, p)
		return p
	}
	const pause = 10 * time.Millisecond
	for _, c := range []struct {
		before  int
		company bool
		wait    time.Duration
	}{{1, false, 0}, {2, false, leastLeisure}, {2, true, pause}} {
		send(c.before, false)
		n.run(6 * pause)
		began, receipt := n.now, send(1, true)
		if n.run(pause); c.company {
			send(2, false)
		}
		if n.run(time.Second); left[receipt] != began+c.wait {
			t.Errorf("%+v: it waited %v", c, left[receipt]-began)
		}
	}
}

func TestOnAThinLinkAReceiptRidesWithABodyThatComesMuchLater(t *testing.T) {
	n := newNetwork(3, [3]int{0, 1, 10}, [3]int{1, 2, 1000})
	n.run(time.Minute)
	home, left := n.stations[0], map[Kind]time.Duration{}
	home.Watch = func(step Step, _ *link.Link, p *Packet) {
		if step == Left {
			left[p.Kind] = n.now
		}
	}
	n.send(0, 2)
	n.run(time.Second)
	home.Send(n.now, &Packet{Kind: Signal, Leisurely: true, To: Address{ID: n.stations[1].id}, Payload: []byte("receipt")})
	n.run(10 * leastLeisure)
	n.send(0, 2)
	if n.run(time.Second); left[Signal] != left[Body] {
		t.Errorf("they left at %v and %v", left[Signal], left[Body])
	}
}

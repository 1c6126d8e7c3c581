package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
)

func TestOnlyARationOfFarSignalsCrossesARadioTwice(t *testing.T) {
	n := newNetwork(5, [3]int{0, 1, 1000}, [3]int{1, 2, 1000}, [3]int{2, 3, 20_000}, [3]int{3, 4, 1000})
	for _, s := range []*station{n.stations[1], n.stations[4]} {
		s.host = &catcher{station: s}
		s.Fields.Hold(n.now, s.id, field.None)
		s.Fields.Hold(n.now, s.id|1, field.Top)
	}
	n.run(10 * time.Second)
	n.loss = 0 // a resend would count as a crossing
	const size = 500
	crossings := func(to int) (times [4]uint64) {
		onward := func(i int) uint64 { return n.stations[i].Links.Find(n.stations[i+1].id).MailBytes }
		for i := range times {
			times[i] = onward(i)
		}
		id := n.stations[to].id
		n.stations[0].Send(n.now, &Packet{Kind: Signal, To: Address{id, Anchors{id | 1}}, Payload: make([]byte, size)})
		n.run(200 * time.Millisecond)
		for i := range times {
			times[i] = (onward(i) - times[i]) / size
		}
		return times
	}
	if got := crossings(1); got != [4]uint64{1} {
		t.Errorf("a near signal crossed the links %v times", got)
	}
	for i := range farBurst + 1 {
		want := [4]uint64{2, 2, 1, 2}
		if i == farBurst {
			want = [4]uint64{1, 1, 1, 1}
		}
		if got := crossings(4); got != want {
			t.Errorf("far signal %d crossed the links %v times, want %v", i, got, want)
		}
	}
	if got := len(n.stations[4].host.(*catcher).got); got != farBurst+1 {
		t.Errorf("%d arrived", got)
	}
}

func TestTheMessageThatEscortsAFarSignalIsFarToo(t *testing.T) {
	n, far := racecourse()
	s, friend := n.stations[0], Address{ID: n.stations[1].id}
	for _, to := range []Address{friend, far} {
		s.Entrust(n.now, s.Links.At(0), &Packet{Kind: Signal, To: to})
		note, next := &Packet{Kind: Keeping, To: friend}, &Packet{Kind: Keeping, To: friend}
		s.Send(n.now, note)
		if s.Send(n.now, next); note.far != (to == far) || next.far {
			t.Errorf("for %v, the message has far %v, and the next %v", to, note.far, next.far)
		}
	}
}

package relay

import (
	"bytes"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

func TestAScoutGoesOnOnlyWhileItHasRoomForItsList(t *testing.T) {
	for _, c := range []struct{ deadEnds, payload, held int }{{mostDeadEnds, 100, 1}, {mostDeadEnds + 1, 100, 0}, {1, MaxPayload, 0}} {
		r, _ := testRelay()
		r.ports[0].state = link.Up
		p := &Packet{Kind: Signal, From: 2, To: Address{ID: 4}, Payload: make([]byte, c.payload), deadEnds: make([]uint16, max(1, c.deadEnds-1))}
		if err := r.unwrap(0, 0, 1, parcelOf(p)); err != nil || r.Held() != c.held || r.Queued(0) != c.held {
			t.Errorf("%+v: %d are held (%v)", c, r.Held(), err)
		}
	}
}

func TestALookUpThatIsTurnedBackIsNotTakenForItsOwnRepeat(t *testing.T) {
	r, _ := testRelay()
	for _, slips := range []uint8{0, 0, 1} {
		r.admit(0, &Packet{Kind: Directory, From: 2, To: Address{ID: 5}, Payload: []byte("who"), slips: slips})
	}
	if r.Held() != 2 {
		t.Errorf("%d are held", r.Held())
	}
}

func TestALongListLeavesOutTheOptionsThatNoLongerFit(t *testing.T) {
	p := &Packet{Kind: Signal, From: 2, To: Address{ID: 4}, deadEnds: make([]uint16, mostDeadEnds), later: bytes.Repeat([]byte{63 << 2}, 20)}
	if got := readOne(new(phrases), parcelOf(p), 1); got == nil || len(got.deadEnds) != mostDeadEnds {
		t.Errorf("it arrived as %+v", got)
	}
}

func TestAScoutHasItsPacketsDate(t *testing.T) {
	p := &Packet{Kind: Signal, From: 2, To: Address{ID: 4}, Payload: []byte("answer"), MadeAt: time.Second}
	if scout := p.scoutFrom(3); !scout.isScout() || scout.MadeAt != time.Second {
		t.Errorf("it left as %+v", scout)
	}
}

func TestTheLongestListLeavesRoomForADate(t *testing.T) {
	p := &Packet{Kind: Signal, From: 2, To: Address{ID: 4}, deadEnds: make([]uint16, mostDeadEnds), MadeAt: time.Second, Urgent: true, Behind: 1, slips: 1}
	p.GoAside(1)
	if got := readOne(new(phrases), parcelOf(p), 1); got == nil || got.MadeAt == 0 {
		t.Errorf("it arrived as %+v", got)
	}
}

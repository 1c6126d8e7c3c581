package relay

import (
	"bytes"
	"testing"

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

package relay

import (
	"testing"

	"harborline.example/voltmesh/internal/wire"
)

func TestACrowdsOptionalBodiesMakeNoLongQueue(t *testing.T) {
	const crowd = 30
	for optional, want := range map[bool]int{false: crowd, true: 1} {
		r, _ := testRelay()
		r.Links.At(0).Configure(0, nil, 64)
		for i := range crowd {
			sent, p := Packet{Optional: optional}, &Packet{Kind: Body, From: wire.ID(2 + 2*i), Payload: make([]byte, 800)}
			if p.readOptions(sent.appendSpare(nil, 0)) == nil && r.takeCustody(0, p) {
				r.enqueue(0, 0, p)
			}
		}
		if r.Queued(0) != want || r.Held() != want {
			t.Errorf("optional %t: %d are queued and %d held, want %d", optional, r.Queued(0), r.Held(), want)
		}
	}
}

package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

func TestOnlyAQueueThatStandsMakesLongBundles(t *testing.T) {
	const packets = 5
	for waited, want := range map[time.Duration]int{0: 1, 2 * freeWait: packets} {
		r, _ := testRelay()
		for i := range packets {
			r.enqueue(0, 0, &Packet{Kind: Signal, From: wire.ID(2 + 2*i), Payload: make([]byte, 180)})
		}
		if parcel, _ := r.pack(waited, 0); len(parcel.Owner.(bundle)) != want {
			t.Errorf("after %v, %d packets left together, want %d", waited, len(parcel.Owner.(bundle)), want)
		}
	}
}

func TestASlowLinkMakesFullBundlesOnlyForALongQueue(t *testing.T) {
	for packets, want := range map[int]int{4: 1, 12: 5} {
		r, _ := testRelay()
		r.Links.At(0).Configure(0, nil, 64)
		for i := range packets {
			r.enqueue(0, 0, &Packet{Kind: Signal, From: wire.ID(2 + 2*i), Payload: make([]byte, 200)})
		}
		if parcel, _ := r.pack(2*freeWait, 0); len(parcel.Owner.(bundle)) != want {
			t.Errorf("of %d packets, %d left together, want %d", packets, len(parcel.Owner.(bundle)), want)
		}
	}
}

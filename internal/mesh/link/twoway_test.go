package link_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mesh/link"
)

func TestASlowWireThatIsBusyBothWaysIsSeldomIdle(t *testing.T) {
	const kbitPerS, span = 3, 2 * time.Minute
	for seed := range uint64(3) {
		s := newStar(seed, 1, radio.Conditions{Delay: 80 * ms, KbitPerS: kbitPerS, Loss: 0.03}, kbitPerS)
		s.join(t, time.Minute)
		for i := range 200 {
			s.stations[0].offer(0, link.Parcel{Bytes: make([]byte, 500)})
			s.stations[1].offer(0, link.Parcel{Bytes: make([]byte, 200+i%3*100)})
		}
		s.run(span)
		share := float64(500*len(s.stations[1].got)) / (kbitPerS * 125 * span.Seconds())
		if share < 0.75 {
			t.Errorf("seed %d: parcels took %.0f%% of the wire", seed, 100*share)
		}
	}
}

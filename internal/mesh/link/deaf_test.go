package link_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
)

func TestANodeThatOnlyHearsKeepsDialling(t *testing.T) {
	for _, friends := range []int{3, 6, 12} {
		s := newStar(1, friends, radio.Conditions{Delay: 10 * ms, KbitPerS: 1000}, 0)
		s.join(t, 10*time.Second)
		for _, w := range s.stations[0].wires {
			w.Loss = 1
		}
		s.run(80 * time.Second)
		for range 10 {
			sent := &s.stations[0].wires[1].Counters.Packets
			before := *sent
			if s.run(13 * time.Second); *sent == before {
				t.Fatalf("one of %d friends was not dialled for 13 s", friends)
			}
		}
	}
}

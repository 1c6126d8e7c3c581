package link_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mesh/link"
)

func TestALinkGoesByTheRateThatItsWireShows(t *testing.T) {
	for _, delay := range []time.Duration{5 * ms, 300 * ms} {
		for seed := range uint64(6) {
			s := newStar(seed, 1, radio.Conditions{Delay: delay, KbitPerS: 1000}, int(seed%2)*1000)
			s.join(t, 10*time.Second)
			s.run(time.Duration(10+seed) * time.Second)
			l := s.stations[0].At(0)
			for _, kbitPerS := range []float64{4, 16, 8} {
				s.change(radio.Conditions{Delay: delay, KbitPerS: kbitPerS, Buffer: 20 * time.Second})
				s.pour(t, 24)
				if got := float64(l.KbitPerS()); !l.RateKnown() || got < kbitPerS || got > kbitPerS*5/3 {
					t.Errorf("%s, seed %d: it takes %v kbit/s for %v", delay, seed, kbitPerS, got)
				}
			}
			s.change(radio.Conditions{Delay: delay, KbitPerS: 1000})
			if s.pour(t, 4); l.KbitPerS() < 250 || l.Trouble() != "" {
				t.Errorf("%s, seed %d: it takes the mended wire for %d kbit/s, with the trouble %q", delay, seed, l.KbitPerS(), l.Trouble())
			}
		}
	}
}

func TestAMeasuredRateEndsOnAnIdleLink(t *testing.T) {
	s := newStar(1, 1, radio.Conditions{Delay: 300 * ms, KbitPerS: 8, Buffer: 20 * time.Second}, 0)
	s.join(t, 20*time.Second)
	s.pour(t, 12)
	l := s.stations[0].At(0)
	known := l.RateKnown()
	s.change(radio.Conditions{Delay: 300 * ms, KbitPerS: 1000})
	if s.run(90 * time.Second); !known || l.RateKnown() {
		t.Errorf("the rate was known: %v, and is now %d", known, l.KbitPerS())
	}
}

// Each goes again before the first answer can come.
func TestParcelsThatAreOnlyOverdueAreNotSentAThirdTime(t *testing.T) {
	for _, kbitPerS := range []float64{2.4, 4} {
		for seed := range uint64(6) {
			s := newStar(seed, 1, radio.Conditions{Delay: time.Duration(2+4*seed) * ms, KbitPerS: 1000}, int(seed%2)*1000)
			s.insist(t, time.Second, 1200, 300)
			s.run(time.Duration(20+seed) * time.Second)
			s.change(radio.Conditions{Delay: 5 * ms, KbitPerS: kbitPerS, Buffer: 27 * time.Second})
			wire, sizes := s.stations[0].wires[1], []int{200, 900, 900, 900}
			before := wire.Counters.ControlBytes
			for _, size := range sizes {
				s.stations[0].offer(0, link.Parcel{Bytes: make([]byte, size)})
			}
			s.run(20 * time.Second)
			if sent := wire.Counters.ControlBytes - before; sent >= 3*2900 {
				t.Errorf("%v kbit/s, seed %d: %d bytes were sent for 2,900", kbitPerS, seed, sent)
			}
		}
	}
}

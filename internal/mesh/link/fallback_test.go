package link_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mesh/link"
)

// insist has both ends of a single link send parcels of those sizes until they have crossed, as a relay does: again
// in each new session. The link must then be in the circuit.
func (s *star) insist(t *testing.T, within time.Duration, sizes ...int) {
	t.Helper()
	for _, st := range s.stations {
		st.got, st.closed = nil, true
	}
	if !s.runUntil(within, func() bool {
		for _, st := range s.stations {
			if st.closed {
				st.closed, st.waiting[0] = false, nil
				for _, size := range sizes {
					st.offer(0, link.Parcel{Bytes: make([]byte, size)})
				}
			}
		}
		return !slices.ContainsFunc(s.stations, func(st *station) bool { return len(st.got) < len(sizes) || !st.At(0).State().InCircuit() })
	}) {
		t.Fatalf("after %s the ends have %d and %d of %d parcels", within, len(s.stations[0].got), len(s.stations[1].got), len(sizes))
	}
}

func TestALinkComesBackOnAWireThatHasBecomeFarSlower(t *testing.T) {
	const second = time.Second
	fast := radio.Conditions{Delay: 5 * ms, KbitPerS: 1000}
	for name, c := range map[string]struct {
		then   radio.Conditions
		within time.Duration
	}{
		"a round trip of 6 s":       {radio.Conditions{Delay: 3 * second, KbitPerS: 1000}, 40 * second},
		"a round trip of 58 s":      {radio.Conditions{Delay: 29 * second, KbitPerS: 1000}, 250 * second},
		"12 s, and loss":            {radio.Conditions{Delay: 6 * second, KbitPerS: 1000, Loss: 0.1}, 120 * second},
		"2 kbit/s":                  {radio.Conditions{Delay: 5 * ms, KbitPerS: 2, Buffer: 10 * second}, 120 * second},
		"2.4 kbit/s, a deep queue":  {radio.Conditions{Delay: 5 * ms, KbitPerS: 2.4, Buffer: 27 * second}, 120 * second},
		"2.4 kbit/s, loss and both": {radio.Conditions{Delay: 3 * second, KbitPerS: 2.4, Buffer: 27 * second, Loss: 0.1}, 180 * second},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(8) {
				s := newStar(seed, 1, fast, int(seed%2)*1000)
				s.insist(t, second, 1200, 300)
				s.run(time.Duration(20+7*seed) * second)
				s.change(c.then)
				s.insist(t, c.within, [][]int{{150}, {1200, 1200, 1200}}[seed/2%2]...)
				s.run(time.Minute)
				s.change(fast)
				s.run(time.Minute)
				s.insist(t, 10*second, 1200, 1200, 1200)
				s.insist(t, 2*second, slices.Repeat([]int{1200}, 20)...)
			}
		})
	}
}

func TestANominalRateIsSetAsideWhileTheWireIsFarSlower(t *testing.T) {
	fast := radio.Conditions{Delay: 5 * ms, KbitPerS: 1000}
	for _, kbitPerS := range []float64{2, 4, 8} {
		for seed := range uint64(4) {
			s := newStar(seed, 1, fast, 1000)
			s.insist(t, time.Second, 1200, 300)
			s.change(radio.Conditions{Delay: 5 * ms, KbitPerS: kbitPerS, Buffer: time.Duration(1+8*seed) * time.Second})
			s.run(time.Minute)
			s.insist(t, 2*time.Minute, 1200) // it is given up once, and learns from that
			s.run(time.Minute)
			for _, l := range s.links() {
				l.Deaths = 0
			}
			for range 3 {
				s.exchange(t, 30*time.Second, 400, 1200, 100)
			}
			s.change(fast)
			s.run(time.Minute)
			s.exchange(t, 20*time.Second, 1200, 1200, 1200)
			if slices.ContainsFunc(s.links(), func(l *link.Link) bool { return !l.Paced() }) {
				t.Errorf("%g kbit/s, seed %d: the rate is still set aside on the mended wire", kbitPerS, seed)
			}
		}
	}
}

// The end that first finds the wire fast pings more often, and each ping puts off the other's.
func TestBothEndsOfAnIdleLinkFindThatItsWireHasMended(t *testing.T) {
	for seed := range uint64(6) {
		s := newStar(seed, 1, radio.Conditions{Delay: 5 * ms, KbitPerS: 2}, 0)
		s.insist(t, time.Minute, 600, 600)
		s.run(time.Duration(30+seed) * time.Second)
		s.change(radio.Conditions{Delay: 5 * ms, KbitPerS: 1000})
		s.run(time.Minute)
		for _, l := range s.links() {
			if l.ExpectedDelay() > 10*ms {
				t.Errorf("seed %d: the link to %s still counts as %s long", seed, l.Friend.Name, l.ExpectedDelay())
			}
		}
	}
}

// The handshake takes a round trip, and each end a further one to measure. The end that answers starts half of one later.
func TestALongLinkJoinsWithNoRoundTripToSpare(t *testing.T) {
	for _, roundTrip := range []time.Duration{6 * time.Second, 20 * time.Second} {
		for seed := range uint64(4) {
			newStar(seed, 1, radio.Conditions{Delay: roundTrip / 2, KbitPerS: 1000}, 0).join(t, 5*roundTrip/2+4*time.Second)
		}
	}
}

func TestARadioThatFallsBackIsNotFilledWithResends(t *testing.T) {
	for _, kbitPerS := range []float64{2.4, 4, 8} {
		for seed := range uint64(6) {
			s := newStar(seed, 1, radio.Conditions{Delay: time.Duration(2+4*seed) * ms, KbitPerS: 1000}, int(seed%2)*1000)
			s.insist(t, time.Second, 1200, 300)
			s.run(time.Duration(20+seed) * time.Second)
			slow, sizes := radio.Conditions{Delay: 5 * ms, KbitPerS: kbitPerS, Buffer: 27 * time.Second}, []int{900, 300}
			s.change(slow)
			for range 2 { // the second lot waits behind whatever the first has caused
				s.insist(t, 3*airtime(slow, sizes)+3*time.Second, sizes...)
			}
		}
	}
}

func TestTimersFollowAFarLongerDelayAtOnceAndTheLengthLater(t *testing.T) {
	const roundTrip = 4 * time.Second
	for seed := range uint64(6) {
		s := newStar(seed, 1, radio.Conditions{Delay: 5 * ms, KbitPerS: 1000}, int(seed%2)*1000)
		s.insist(t, time.Second, 1200, 300)
		s.run(time.Duration(20+seed) * time.Second)
		s.change(radio.Conditions{Delay: roundTrip / 2, KbitPerS: 1000})
		s.insist(t, 2*roundTrip, 300)
		s.run(roundTrip / 2)
		if l := s.stations[0].At(0); l.Delay() < roundTrip/3 || l.ExpectedDelay() > 10*ms {
			t.Errorf("seed %d: it goes by a delay of %s, and counts as %s long", seed, l.Delay(), l.ExpectedDelay())
		}
	}
}

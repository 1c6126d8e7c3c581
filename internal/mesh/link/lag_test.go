package link_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mesh/link"
)

// starve makes each station wait for its processor, for a random time with that mean.
func (s *star) starve(seed uint64, mean time.Duration) {
	dice := rand.New(rand.NewPCG(seed, 1))
	for _, st := range s.stations {
		st.wait = func() time.Duration { return time.Duration(dice.ExpFloat64() * float64(mean)) }
	}
}

// chat sends a short parcel each way on every link, at that interval.
func (s *star) chat(span, every time.Duration) {
	for range span / every {
		for _, st := range s.stations {
			for l := range st.All() {
				st.offer(l.Slot, link.Parcel{Bytes: make([]byte, 100)})
			}
		}
		s.run(every)
	}
}

func TestLinksThatJoinUnderLagMeasureOnlyTheirWires(t *testing.T) {
	for seed := range uint64(10) {
		s := newStar(seed, 6, radio.Conditions{Delay: 10 * ms, KbitPerS: 1000}, 1000*int(seed%2))
		s.starve(seed, 100*ms)
		s.join(t, 20*time.Second)
		s.chat(time.Minute, 300*ms)
		if lag := s.stations[0].Lag(s.now); lag < 30*ms || lag > 500*ms {
			t.Errorf("seed %d: the lag is %s", seed, lag)
		}
		s.starve(seed, 0)
		s.chat(30*time.Second, 300*ms)
		for _, st := range s.stations {
			if len(st.lengths) != len(st.wires) || slices.Max(st.lengths) > 12*ms || slices.Min(st.lengths) < 9*ms || st.Lag(s.now) > 2*ms {
				t.Errorf("seed %d: station %d measured %v, and has a lag of %s", seed, st.index, st.lengths, st.Lag(s.now))
			}
		}
		s.expectNoDeaths(t)
	}
}

// A relay between the two ends is late, and less so as time passes. Neither end can see that wait.
func TestAHiddenWaitThatDiesDownMovesALinkSeldom(t *testing.T) {
	steps := 0
	for seed := range uint64(10) {
		c := radio.Conditions{Delay: 5 * ms, KbitPerS: 1000, Reorder: 1, Hold: 400 * ms}
		s := newStar(seed, 1, c, 1000)
		s.join(t, 20*time.Second)
		for c.Hold > ms {
			s.change(c)
			s.chat(2*time.Second, 100*ms)
			c.Hold -= c.Hold / 3
		}
		lengths := s.stations[0].lengths
		if steps += len(lengths) - 1; lengths[len(lengths)-1] > 10*ms {
			t.Errorf("seed %d: the lengths were %v", seed, lengths)
		}
	}
	if steps > 35 {
		t.Errorf("ten links moved %d times", steps)
	}
}

func TestLagShrinksNoWindow(t *testing.T) {
	for seed := range uint64(6) {
		s := newStar(seed, 1, radio.Conditions{Delay: 2 * ms, KbitPerS: 20_000}, 20_000*int(seed%2))
		s.join(t, 5*time.Second)
		s.starve(seed, 50*ms)
		s.exchange(t, 10*time.Second, slices.Repeat([]int{1200}, 1500)...)
	}
}

func TestAFriendWhoHasBeenLateIsGivenLonger(t *testing.T) {
	s := newStar(1, 6, radio.Conditions{Delay: 10 * ms, KbitPerS: 1000}, 1000)
	s.join(t, 5*time.Second)
	s.chat(10*time.Second, 100*ms)
	for _, pause := range []time.Duration{250 * ms, 900 * ms, 3 * time.Second} {
		s.stations[1].turnAt = s.now + pause
		s.chat(pause+2*time.Second, 100*ms)
	}
	s.expectNoDeaths(t)
}

func TestOnePauseIsNotTakenForLag(t *testing.T) {
	for pause := 5 * time.Second; pause < 9*time.Second; pause += 250 * ms {
		s := joined(t, uint64(pause), 4, radio.Conditions{Delay: 5 * ms, KbitPerS: 250})
		s.chat(time.Second, 50*ms)
		hub := s.stations[0]
		hub.turnAt = s.now + pause
		s.chat(pause, 250*ms)
		s.run(700 * ms)
		for l := range hub.All() {
			hub.offer(l.Slot, link.Parcel{Bytes: []byte{1}, Owner: l.Slot})
		}
		if s.run(500 * ms); len(hub.acknowledged) != 4 {
			t.Errorf("after a pause of %s, only the links %v work", pause, hub.acknowledged)
		}
	}
}

func TestAPauseInALinksFirstRoundTripIsNotTakenForItsLength(t *testing.T) {
	for from := time.Duration(0); from < 100*ms; from += 5 * ms {
		s := newStar(1, 1, radio.Conditions{Delay: 10 * ms, KbitPerS: 1000}, 1000)
		s.run(from)
		s.now += 3 * time.Second // of the whole machine, so that no packet is seen to wait
		for i := range s.air {
			s.air[i].at = s.now
		}
		s.join(t, 10*time.Second)
		for _, l := range s.links() {
			if l.ExpectedDelay() > 100*ms {
				t.Errorf("paused from %s: it counts as %s long", from, l.ExpectedDelay())
			}
		}
	}
}

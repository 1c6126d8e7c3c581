package link_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mesh/link"
)

// pour sends that many long parcels from the hub, and returns how long they took.
func (s *star) pour(t *testing.T, parcels int) time.Duration {
	t.Helper()
	began, friend := s.now, s.stations[1]
	friend.got = nil
	for range parcels {
		s.stations[0].offer(0, link.Parcel{Bytes: make([]byte, 1200)})
	}
	if !s.runUntil(time.Hour, func() bool { return len(friend.got) == parcels }) {
		t.Fatalf("%d of %d parcels arrived", len(friend.got), parcels)
	}
	return s.now - began
}

func TestJitterPinchesNoLink(t *testing.T) {
	for _, jitter := range []time.Duration{40 * ms, 150 * ms, 600 * ms} {
		for seed := range uint64(8) {
			steady, jittery := radio.Conditions{Delay: 30*ms + jitter, KbitPerS: 5000}, radio.Conditions{Delay: 30 * ms, Jitter: jitter, KbitPerS: 5000}
			var took [2]time.Duration
			for i, c := range []radio.Conditions{steady, jittery} {
				s := newStar(seed, 1, []radio.Conditions{c, {Delay: 30 * ms, KbitPerS: 5000}}[seed/2%2], 5000*int(seed%2))
				s.join(t, 30*time.Second)
				s.change(c)
				s.run(time.Duration(seed) * time.Second)
				took[i] = s.pour(t, 1500)
			}
			if took[1] > 2*took[0] {
				t.Errorf("seed %d: %s with a jitter of %s, and %s at its longest delay", seed, took[1], jitter, took[0])
			}
		}
	}
}

func TestALinkFindsTheRateAboveWhichItsProviderDrops(t *testing.T) {
	long.Test(t)
	for _, c := range []radio.Conditions{
		{Delay: 2 * ms, PolicedKbitPerS: 1000, Burst: 64_000},
		{Delay: 20 * ms, PolicedKbitPerS: 128, Burst: 8000},
		{Delay: 20 * ms, PolicedKbitPerS: 500, Burst: 3000, Loss: 0.05},
		{Delay: 150 * ms, PolicedKbitPerS: 2000, Burst: 16_000},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			for seed := range uint64(6) {
				c.KbitPerS = 50_000
				s := newStar(seed, 1, c, 50_000*int(seed%2))
				s.join(t, 10*time.Second)
				s.run(time.Duration(seed) * time.Second)
				parcels := int(c.PolicedKbitPerS) * 5
				least := time.Duration(parcels) * radio.Conditions{KbitPerS: c.PolicedKbitPerS}.Airtime(1230)
				took, sent := s.pour(t, parcels), s.stations[0].wires[1].Counters.Packets
				if took > least*3/2 || sent > uint64(2*parcels) {
					t.Errorf("seed %d: %d parcels took %d packets, and %s where %s would do", seed, parcels, sent, took, least)
				}
				s.expectNoDeaths(t)
				s.change(radio.Conditions{Delay: c.Delay, KbitPerS: c.KbitPerS})
				if took := s.pour(t, 2*parcels); took > least {
					t.Errorf("seed %d: without the provider, twice as many took %s", seed, took)
				}
			}
		})
	}
}

func TestLossOfTheWiresOwnSlowsNoLink(t *testing.T) {
	for _, loss := range []float64{0.1, 0.3, 0.5} {
		for seed := range uint64(8) {
			c := radio.Conditions{Delay: 10 * ms, KbitPerS: 1000}
			s := joined(t, seed, 1, c)
			clean := s.pour(t, 1000)
			c.Loss = loss
			s.change(c)
			if took := s.pour(t, 1000); took.Seconds() > 1.6*clean.Seconds()/(1-loss) {
				t.Errorf("seed %d: %s at a loss of %v, and %s without", seed, took, loss, clean)
			}
		}
	}
}

func TestALinkWithARoundTripOfManySecondsWorksAndSaysSo(t *testing.T) {
	for _, rtt := range []time.Duration{12 * time.Second, 20 * time.Second, 50 * time.Second} {
		for seed := range uint64(6) {
			s := newStar(seed, 1, radio.Conditions{Delay: rtt / 2, KbitPerS: 1000, Loss: 0.01 * float64(seed/2)}, 1000*int(seed%2))
			s.join(t, 5*rtt)
			s.exchange(t, 8*rtt, slices.Repeat([]int{1000, 100}, 5)...)
			s.run(10 * time.Minute)
			s.exchange(t, 4*rtt, 500)
			if trouble := s.stations[0].At(0).Trouble(); !strings.Contains(trouble, "round trip takes "+rtt.String()) {
				t.Errorf("the trouble is %q", trouble)
			}
		}
	}
}

func TestALinkThatWorksMostOfTheTimeIsUsed(t *testing.T) {
	for _, c := range [][2]time.Duration{{8 * time.Second, time.Second}, {2 * time.Second, 700 * ms}, {6 * time.Second, 3 * time.Second}} {
		s := joined(t, 1, 1, radio.Conditions{Delay: 10 * ms, KbitPerS: 1000})
		l, wires := s.stations[0].At(0), []*radio.Channel{s.stations[0].wires[1], s.stations[1].wires[0]}
		for range 40 {
			wires[0].Cut, wires[1].Cut = true, true
			s.chat(c[1], 100*ms)
			wires[0].Cut, wires[1].Cut = false, false
			if s.chat(time.Second, 100*ms); l.State() != link.Up {
				t.Fatalf("%v: it is in state %d at %s", c, l.State(), s.now)
			}
			s.chat(c[0]-time.Second, 100*ms)
		}
		if l.Deaths > 8 || l.ExpectedDelay() < 100*ms {
			t.Errorf("%v: it left the circuit %d times, and its delay is %s", c, l.Deaths, l.ExpectedDelay())
		}
		if s.run(20 * time.Second); l.ExpectedDelay() > 15*ms {
			t.Errorf("%v: its delay stays %s", c, l.ExpectedDelay())
		}
	}
}

func TestLossThatEndsLeavesNoLimitBehind(t *testing.T) {
	for lasts := time.Second; lasts < 15*time.Second; lasts += 500 * ms {
		c := radio.Conditions{Delay: 220 * ms, KbitPerS: 250}
		s := joined(t, uint64(lasts), 1, c)
		for range 2000 {
			s.stations[0].offer(0, link.Parcel{Bytes: make([]byte, 850)})
		}
		s.run(5 * time.Second)
		s.change(radio.Conditions{Delay: c.Delay, KbitPerS: c.KbitPerS, Loss: 0.7})
		s.run(lasts)
		s.change(c)
		s.run(12 * time.Second)
		s.stations[1].got = nil
		if s.run(5 * time.Second); len(s.stations[1].got) < 120 {
			t.Errorf("after %s of loss, it carries %d parcels of 170", lasts, len(s.stations[1].got))
		}
	}
}

func TestAQueueOnTheWayBackSlowsNoLinkOfUnknownRate(t *testing.T) {
	for _, c := range []radio.Conditions{{Delay: 30 * ms, KbitPerS: 16}, {Delay: 200 * ms, KbitPerS: 16}, {Delay: 30 * ms, KbitPerS: 64, Loss: 0.04}} {
		s := newStar(1, 1, c, 0)
		s.join(t, 10*time.Second)
		sizes := slices.Repeat([]int{850, 850, 850, 42}, 100)
		s.exchange(t, airtime(c, sizes)*3/2, sizes...)
	}
}

func TestAWireThatReordersHasFewParcelsSentTwice(t *testing.T) {
	const parcels = 1000
	for seed := range uint64(4) {
		s := joined(t, seed, 1, radio.Conditions{Delay: 30 * ms, KbitPerS: 5000, Reorder: 0.3, Hold: 10 * ms})
		s.pour(t, parcels)
		if sent := s.stations[0].wires[1].Counters.Packets; sent > parcels*11/10 {
			t.Errorf("seed %d: they took %d packets", seed, sent)
		}
	}
}

func TestAnswersWaitForAFullWindowOnAWireOfUnknownRate(t *testing.T) {
	const seeds, parcels = 12, 400
	var sent uint64
	for seed := range uint64(seeds) {
		s := newStar(seed, 1, radio.Conditions{Delay: time.Duration(1+3*seed) * ms, KbitPerS: 16}, 0)
		s.join(t, 10*time.Second)
		s.exchange(t, time.Hour, slices.Repeat([]int{120, 60, 300, 42}, parcels/4)...)
		sent += s.stations[0].wires[1].Counters.Packets
	}
	if sent/seeds > parcels*9/5 {
		t.Errorf("%d parcels each way took %d packets", parcels, sent/seeds)
	}
}

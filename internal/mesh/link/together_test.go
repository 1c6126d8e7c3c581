package link_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mesh/link"
)

// Neither end sees the wait of a busy machine between them. It shows only in that most links are late together.
func TestADelayOnMostLinksIsLagAndOnOneALength(t *testing.T) {
	for _, late := range []int{1, 6} {
		s := joined(t, 1, 6, radio.Conditions{Delay: 10 * ms, KbitPerS: 1000})
		s.chat(30*time.Second, 300*ms)
		hub := s.stations[0]
		for i := range late {
			hub.wires[1+i].Delay += 40 * ms
		}
		s.chat(time.Minute, 300*ms)
		if lag, longest := hub.Lag(s.now), slices.Max(hub.lengths); (lag > 20*ms) != (late > 1) || (longest > 20*ms) != (late == 1) {
			t.Errorf("with %d links late, the lag is %s and the longest link %s", late, lag, longest)
		}
	}
}

func TestACongestedNodeAnswersEachDialOnce(t *testing.T) {
	for delay, want := range map[time.Duration]int{10 * ms: 3, 400 * ms: 1} {
		most := 0
		for seed := range uint64(6) { // only the higher ID answers
			s := newStar(seed, 4, radio.Conditions{Delay: delay, KbitPerS: 1000}, 1000)
			last := s.stations[4]
			last.wires[0].Loss = 1
			s.run(10 * time.Second)
			last.wires[0].Loss = 0
			s.runUntil(10*time.Second, func() bool {
				const kindMask, kindAnswer = 7, 2
				answers := 0
				for _, a := range s.air {
					if a.to == last.index && a.packet[0]&kindMask == kindAnswer {
						answers++
					}
				}
				most = max(most, answers)
				return answers > 0
			})
		}
		if most != want {
			t.Errorf("with a delay of %s, a dial that followed lost ones had %d answers", delay, most)
		}
	}
}

// With lag there is no alarm, so only a witness's ping can show that the node's other links work.
func TestAnIdleNodeWithLagGivesUpACutLinkSoon(t *testing.T) {
	for seed := range uint64(8) {
		s := joined(t, seed, 2, radio.Conditions{Delay: 10 * ms, KbitPerS: 1000})
		for _, st := range s.stations {
			st.wait = func() time.Duration { return 10 * ms }
		}
		s.chat(30*time.Second, 100*ms)
		hub := s.stations[0]
		hub.wires[1].Loss = 1
		hub.offer(0, link.Parcel{Bytes: []byte{1}})
		if !s.runUntil(1500*ms, func() bool { return hub.At(0).State() == link.Out }) {
			t.Errorf("seed %d: it is still in the circuit", seed)
		}
	}
}

// On a shared channel, parcels at the nominal rate would leave the answers no turn.
func TestASlowWireCarriesLittleWithoutAnAnswer(t *testing.T) {
	s := newStar(1, 1, radio.Conditions{Delay: ms, KbitPerS: 2}, 2)
	s.join(t, time.Minute)
	s.run(2 * time.Minute)
	s.stations[1].turnAt = s.now + time.Minute
	for range 10 {
		s.stations[0].offer(0, link.Parcel{Bytes: make([]byte, 200)})
	}
	s.run(3 * time.Second)
	if sent := 10 - len(s.stations[0].waiting[0]); sent != 1 {
		t.Errorf("%d parcels have left", sent)
	}
}

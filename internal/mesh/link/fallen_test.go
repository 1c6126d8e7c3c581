package link_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mesh/link"
)

// Its buffer overflows, which looks like the loss that a link answers with quicker resends.
func TestABusyWireThatFallsFarBelowItsRateIsNotFlooded(t *testing.T) {
	for _, kbitPerS := range []float64{8, 16, 32, 64} {
		const seeds = 12
		overflowed := 0.0 // for each parcel
		for seed := range uint64(seeds) {
			s := newStar(seed, 1, radio.Conditions{Delay: 10 * ms, KbitPerS: 10_000}, 10_000)
			s.run(10 * time.Second)
			s.stations[0].wires[1].KbitPerS, s.stations[1].wires[0].KbitPerS = kbitPerS, kbitPerS
			s.run(time.Duration(seed%2) * time.Minute)
			dice, sent := rand.New(rand.NewPCG(seed, 1)), 0
			for range 40 {
				for range 6 {
					for _, st := range s.stations {
						st.waiting[0] = append(st.waiting[0], link.Parcel{Bytes: make([]byte, []int{30, 60, 200, 1000}[dice.IntN(4)]), Owner: sent})
						st.Wake(0)
					}
					sent++
				}
				s.run(time.Duration(32 / kbitPerS * float64(time.Second))) // twice their time
			}
			if got := len(s.stations[1].got); got < sent*9/10 {
				t.Errorf("%v kbit/s, seed %d: %d of %d arrived", kbitPerS, seed, got, sent)
			}
			overflowed += float64(s.stations[0].wires[1].Counters.Overflow) / float64(sent*seeds)
		}
		if t.Log(kbitPerS, "kbit/s:", overflowed); overflowed > 1 {
			t.Errorf("%v kbit/s: %.1f packets overflowed for each parcel", kbitPerS, overflowed)
		}
	}
}

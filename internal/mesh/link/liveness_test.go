package link_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mesh/link"
)

// Many parcels have no timer. The friends keep talking, so that no heartbeat hides a link that is stuck.
func TestNoMixOfParcelsLeavesALinkStuck(t *testing.T) {
	for seed := range uint64(60) {
		dice := rand.New(rand.NewPCG(seed, 2))
		c := radio.Conditions{Delay: time.Duration(1+dice.IntN(100)) * ms, KbitPerS: 1000, Loss: 0.2 * dice.Float64(), Reorder: 0.1 * float64(seed%2), Hold: 30 * ms}
		s := newStar(seed, 4, c, 1000*dice.IntN(2))
		hub, offered := s.stations[0], 0
		hub.uplink = new(radio.New(radio.Conditions{KbitPerS: float64(int(16) << dice.IntN(4)), Buffer: time.Second}, 0))
		s.join(t, time.Minute)
		for i := range 600 {
			if i < 60 {
				hub.offer(dice.IntN(4), link.Parcel{Bytes: make([]byte, 1+dice.IntN(1000)), Lazy: dice.IntN(2) == 0, Answered: dice.IntN(2) == 0, Owner: i})
				offered++
			}
			s.stations[1+i%4].offer(0, link.Parcel{Bytes: []byte{1}, Lazy: i%3 > 0, Owner: i})
			s.run(200 * ms)
		}
		if fates := len(hub.acknowledged) + len(hub.lost); fates != offered {
			t.Errorf("seed %d: %d of %d parcels have met their fate", seed, fates, offered)
		}
	}
}

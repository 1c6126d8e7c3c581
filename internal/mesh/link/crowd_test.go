package link_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
)

// Links that begin together behind a slow uplink take its queue for their delay.
func TestLengthsThatWereTakenInAQueueFallSoonAfterIt(t *testing.T) {
	for seed := range uint64(4) {
		s := newStar(seed, 30+5*int(seed), radio.Conditions{Delay: 5 * ms, KbitPerS: 20_000}, 0)
		s.stations[0].uplink = new(radio.New(radio.Conditions{KbitPerS: 64, Buffer: 10 * time.Second}, 0))
		s.join(t, 20*time.Second)
		s.chat(5*time.Second, 100*ms)
		s.stations[0].uplink = nil
		s.chat(45*time.Second, time.Second)
		for l := range s.stations[0].All() {
			if l.ExpectedDelay() > 50*ms {
				t.Errorf("seed %d: the link to %s still counts as %s long", seed, l.Friend.Name, l.ExpectedDelay())
			}
		}
	}
}

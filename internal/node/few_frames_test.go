package node_test

import (
	"testing"
	"time"
)

// The body goes with the note of its era, and every reply and acknowledgement but the last two rides with something else.
func TestATextBetweenFriendsByRadioTakesEightFrames(t *testing.T) {
	for seed := range uint64(4) {
		net := onTheAir(t, seed, 5.5, 2, line(2)...)
		deliverSize(t, net, nth(0), nth(1), 12, time.Minute)
		net.Run(2 * time.Minute)
		deliverSize(t, net, nth(0), nth(1), 12, time.Minute)
		net.Run(5 * time.Second)
		before := net.TotalCounters().Packets
		bytes := onAir(net, func() {
			deliverSize(t, net, nth(0), nth(1), 12, 10*time.Second)
			net.Run(5 * time.Second)
		})
		if frames := net.TotalCounters().Packets - before; frames > 8 || bytes > 850 {
			t.Errorf("seed %d: it took %d bytes in %d frames", seed, bytes, frames)
		}
	}
}

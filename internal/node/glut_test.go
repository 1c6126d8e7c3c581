package node_test

import (
	"fmt"
	"testing"
	"time"
)

// The homes hear of no landmark before their own turns come, so nearly all of them serve.
func TestAHubsSlowUplinkClearsAfterItsHomesStartTogether(t *testing.T) {
	for seed, buffer := range []time.Duration{time.Second, 5 * time.Second, 30 * time.Second} {
		t.Run(fmt.Sprint("a buffer of ", buffer), func(t *testing.T) {
			t.Parallel()
			const kbitPerS = 64
			links, _ := spokes(64)
			net := cold(t, uint64(seed), links...)
			uplink := net.ShareUplink("hub", kbitPerS, buffer)
			net.Run(7 * time.Minute)
			before := uplink.ControlBytes + uplink.OtherBytes
			net.Run(3 * time.Minute)
			if used := float64(uplink.ControlBytes+uplink.OtherBytes-before) / (180 * 125 * kbitPerS); used > 0.8 {
				t.Errorf("it is still %.0f%% full, with %d landmarks", 100*used, len(landmarks(net)))
			}
		})
	}
}

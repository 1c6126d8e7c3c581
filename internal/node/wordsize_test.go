package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
)

// A rate times a delay, or the sum of several, passes 32 bits. The rates go up to the most that the settings allow.
func TestTheFastestLinksCarryMailAtAnyWordSize(t *testing.T) {
	t.Parallel()
	for _, kbitPerS := range []float64{1e6, 1e7, 1e8, 1e9} {
		var links []sim.Link
		for _, link := range grid(3) {
			links = append(links, cable(link.A, link.B, 5*ms, kbitPerS))
		}
		net := settled(t, 1, links...)
		const messages = 8
		for range messages {
			net.Send(nth(0), offer(nth(4), 20_000))
		}
		if !net.RunUntil(2*time.Second, func() bool { return len(net.Inbox(nth(4))) == messages }) {
			t.Errorf("at %g kbit/s, %d of %d messages arrived", kbitPerS, len(net.Inbox(nth(4))), messages)
		}
	}
}

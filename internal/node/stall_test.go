package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
)

func TestStallOfAllLinksGivesUpNone(t *testing.T) {
	links := grid(5)
	net := settled(t, 1, links...)
	stall := func(extra time.Duration) {
		for _, l := range links {
			net.Change(l.A, l.B, func(c *radio.Conditions) { c.Delay = l.Delay + extra })
		}
	}
	stall(800 * ms)
	for i := range 25 {
		net.Send(nth(i), offer(nth(24-i), 100))
	}
	net.Run(6 * time.Second)
	stall(0)
	net.Run(10 * time.Second)
	for i := range 25 {
		if len(net.Inbox(nth(i))) != 1 {
			t.Errorf("%s read %d messages", nth(i), len(net.Inbox(nth(i))))
		}
	}
	if deaths := net.FalseLinkDeaths(); deaths > 0 {
		t.Errorf("%d links were given up", deaths)
	}
}

package flow

import (
	"testing"
	"time"
)

func TestNudgesPutOffNoTimeout(t *testing.T) {
	timeouts := func(nudged bool) (count int) {
		var p Path[int]
		for now := time.Second; now < time.Minute; now += 100 * time.Millisecond {
			if p.Expire(now, func(int) {}) {
				count++
			} else if nudged && p.TimedOut() && now%time.Second == 0 {
				p.Nudge(func(int) {})
			}
			if p.Idle() || p.Probing() {
				p.Sent(now, uint32(now/time.Millisecond), 10, 0)
			}
		}
		return count
	}
	if with, without := timeouts(true), timeouts(false); with != without {
		t.Errorf("%d timeouts with nudges, and %d without", with, without)
	}
}

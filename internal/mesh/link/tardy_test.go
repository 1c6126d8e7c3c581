package link

import (
	"testing"
	"time"
)

func TestOnlyAWaitThatLastsAndStandsOutMakesAFriendTardy(t *testing.T) {
	const ms, end = time.Millisecond, 10 * time.Second
	for name, c := range map[string]struct {
		from, until time.Duration // it keeps each packet for held, and else not at all
		held, own   time.Duration
		askedAt     time.Duration
		want        bool
	}{
		"for long":         {0, end, 40 * ms, 0, end, true},
		"a pause":          {end - 300*ms, end, 3 * time.Second, 0, end, false},
		"a short rush":     {end - 2*time.Second, end, 40 * ms, 0, end, false},
		"like this node":   {0, end, 40 * ms, 20 * ms, end, false},
		"it has caught up": {0, end / 2, 40 * ms, 0, end, false},
		"long ago":         {0, end, 40 * ms, 0, end + 2*time.Minute, false},
	} {
		l := &Link{set: &Set{wait: Fading{c.own, end}}}
		l.pacer.kbitPerS = 1000
		for now := 100 * ms; now <= end; now += 100 * ms {
			if c.from < now && now <= c.until {
				l.tardiness.note(now, c.held)
			} else {
				l.tardiness.note(now, 0)
			}
		}
		if got := l.Tardiness(c.askedAt); got > 0 != c.want || got > c.held {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
)

const drift = 50 // clocks run within 2% of each other

// theirClock is what is known of a destination's clock. See [letter.Answer.Clock].
type theirClock struct {
	least, most time.Duration // by which it can be ahead
	at          time.Duration // when that was so
	ahead       time.Duration // the best guess between those, or 0 if it does not say
	skew        time.Duration // between the two times of day, if that guess is right
}

// read takes a reading that was made between two moments. They cannot tell whether the request was held up or its answer.
// The times of day can, if they agree, or differ as they did before. If they do neither, ages err towards too young.
func (c *theirClock) read(asked, heard time.Duration, today letter.Day, a *letter.Answer) {
	c.narrow(heard, a.Clock-heard, a.Clock+time.Millisecond-asked)
	if c.ahead = c.most; today == 0 || a.Day == 0 {
		return
	}
	byDay := a.Clock + today.Sub(a.Day) - heard
	for _, guess := range [...]time.Duration{byDay, byDay + c.skew} {
		if near, fits := letter.Within(c.least, c.most, guess); fits {
			c.ahead = near
			break
		}
	}
	c.skew = c.ahead - byDay
}

// narrow keeps the closer of the old and new bounds, unless they are of different clocks.
func (c *theirClock) narrow(now, least, most time.Duration) {
	if drifted := (now - c.at) / drift; c.ahead != 0 && least <= c.most+drifted && c.least-drifted <= most {
		least, most = max(least, c.least-drifted), min(most, c.most+drifted)
	}
	c.least, c.most, c.at = least, most, now
}

// fresh reports whether there is a reading, and the clocks cannot have drifted a second from it.
func (c *theirClock) fresh(now time.Duration) bool {
	return c.ahead != 0 && (now-c.at)/drift < time.Second
}

// leftAt is [letter.Request.LeftAt].
func (q *queue) leftAt(now time.Duration) time.Duration {
	switch {
	case !q.unaskedTo.None() && !q.theirClock.fresh(now):
		return letter.UnaskedAt(q.o.log.Wall())
	case q.theirClock.ahead != 0:
		return now + q.theirClock.ahead
	}
	return 0
}

package outbox

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
)

const drift = 50 // clocks run within 2% of each other

// theirClock is what is known of a destination's clock. See [letter.Answer.Clock].
type theirClock struct {
	least, most time.Duration // by which it can be ahead
	at          time.Duration // when that was so
	ahead       time.Duration // the best guess between those, or 0 if it does not say
}

// A closeReading is the last that placed a name's clock to within a second. It outlasts the name's queue.
type closeReading struct {
	ahead time.Duration // or 0 if there has been none
	skew  time.Duration // between the two times of day
}

// read takes a reading that was made between two moments. They cannot tell whether the request was held up or its answer.
// The last close reading can, and so can the times of day if they agree. Where both fit or neither, ages err towards too young.
func (c *theirClock) read(asked, heard time.Duration, today letter.Day, a *letter.Answer, last *closeReading) {
	c.narrow(heard, a.Clock-heard, a.Clock+time.Millisecond-asked)
	if c.ahead = c.most; today == 0 || a.Day == 0 {
		return
	}
	byDay := a.Clock + today.Sub(a.Day) - heard
	before := cmp.Or(c.fit(cmp.Or(last.ahead, byDay)), c.fit(byDay+last.skew)) // the second is for a name that has restarted
	agreeing := c.fit(byDay)
	c.ahead = max(cmp.Or(before, agreeing, c.most), cmp.Or(agreeing, before, c.most))
	if c.most-c.least <= time.Second {
		*last = closeReading{c.ahead, c.ahead - byDay}
	}
}

// fit moves a guess into the bounds, or returns 0 if it is far from them.
func (c *theirClock) fit(guess time.Duration) time.Duration {
	if near, fits := letter.Within(c.least, c.most, guess); fits {
		return near
	}
	return 0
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

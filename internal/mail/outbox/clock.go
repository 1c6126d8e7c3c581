package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
)

const drift = 50 // clocks run within 2% of each other

// theirClock is what is known of a destination's clock. See [letter.Answer.Clock].
type theirClock struct {
	ahead time.Duration // the most by which it is, or 0 if it does not say
	at    time.Duration // when that was so
}

// read takes a reading that was made between two moments. A request that was held up makes the clock seem further
// ahead, and as much of each later letter's way would not count. So a closer bound stays while it fits the readings.
func (c *theirClock) read(asked, heard, reading time.Duration) {
	least, most := reading-heard, reading+time.Millisecond-asked
	if before := c.ahead + (heard-c.at)/drift; c.ahead != 0 && least <= before {
		most = min(most, before)
	}
	c.ahead, c.at = most, heard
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

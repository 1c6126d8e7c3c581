package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/wire"
)

const (
	drift     = 50                    // clocks run within 2% of each other
	dateSlack = 50 * time.Millisecond // so that the links' small errors make no age too high
)

// theirClock is what is known of a destination's clock. See [letter.Answer.Clock].
type theirClock struct {
	boot        uint64
	least, most time.Duration // by which it can be ahead
	at          time.Duration // when that was so
	ahead       time.Duration // the best guess between those, or 0 if it does not say
}

// setBoot forgets what is known of another boot's clock.
func (c *theirClock) setBoot(boot uint64) {
	if c.boot != boot {
		*c = theirClock{boot: boot}
	}
}

// read takes a reading that was made between two moments. Those cannot tell whether the request was held up or its answer, but
// the links can. If they have not dated the answer, ages err towards too young.
func (c *theirClock) read(asked, madeAt, heard, reading time.Duration) {
	c.narrow(heard, reading-heard, reading+time.Millisecond-asked)
	if c.ahead = c.most; madeAt != 0 {
		c.ahead = min(max(c.least, reading-madeAt+dateSlack), c.most)
	}
}

// narrow keeps the closer of the old and new bounds, unless they disagree, as when either end has been suspended.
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

// wayAccuracy is that of the time which [queue.leftAt] lets the destination add to an age. The links' date assumes that each
// is as quick both ways, so only the round trip is sure.
func (q *queue) wayAccuracy(now time.Duration) wire.Accuracy {
	if c := &q.theirClock; !q.goesByDay(now) {
		return wire.AccuracyOf(-c.ahead, -c.most, -c.least, wire.AgeSlack-dateSlack) // the further ahead, the shorter the way
	}
	return wire.Exact // the destination takes it only if both the dates and the links show that it was not held up
}

// goesByDay reports whether letters skip their question with no reading of the destination's clock.
func (q *queue) goesByDay(now time.Duration) bool {
	return !q.unaskedTo.None() && !q.theirClock.fresh(now)
}

// leftAt is [letter.Request.LeftAt].
func (q *queue) leftAt(now time.Duration) time.Duration {
	switch {
	case q.goesByDay(now):
		return letter.UnaskedAt(q.o.log.Wall())
	case q.theirClock.ahead != 0:
		return now + q.theirClock.ahead
	}
	return 0
}

// tail is the end of a request that has a piece. v0.4 would skip a stamp.
func (q *queue) tail(request letter.Request) []byte {
	if q.current {
		request.TieTo(q.theirClock.boot)
	}
	return request.AppendTail(nil)
}

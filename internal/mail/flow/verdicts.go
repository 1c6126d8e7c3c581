package flow

import (
	"cmp"
	"math"
	"time"
)

// MostBegun is the cost of the letters that a sender may have begun, with no verdict on them.
const MostBegun = 512 << 10

// verdicts times a name's verdicts. Its acknowledgements come at once, so only these show a slow disk there or at its friends.
type verdicts struct {
	last, before time.Duration // how long two letters took, of which the second left after the first had its verdict
	timedAt      time.Duration
	awaitedAt    time.Duration // when a body was first acknowledged, since the path was idle or silent
}

// Decided takes the verdict on a letter that began to leave at that time. It comes before Remove.
func (p *Path[T]) Decided(now, begunAt time.Duration) {
	if begunAt < p.timedAt || begunAt < p.busyAt {
		return
	}
	took := max(now-begunAt, 1)
	if p.timedAt <= p.busyAt { // the first of a burst; the others also wait for the write before their own
		took += max(0, took-p.leastRoundTrip)
	}
	p.last, p.before, p.timedAt = took, cmp.Or(p.last, took), now
}

// decidable is how many bytes can soon have their verdicts, however quick the way is. One pause does not lower it.
func (p *Path[T]) decidable(now time.Duration) float64 {
	took := min(p.last, p.before)
	if took == 0 && p.awaitedAt != 0 {
		took = 2 * (now - p.awaitedAt)
	}
	if took == 0 || p.Silent() {
		return math.Inf(1)
	}
	return MostBegun * max(1, Patience.Seconds()/took.Seconds())
}

// undecided reports whether a body of that size fits only if the first verdict comes within a hold.
func (p *Path[T]) undecided(now time.Duration, size int) bool {
	const hold = 2 * time.Second
	all := p.debt + float64(size)
	return p.timedAt == 0 && all > MostBegun*float64(Patience/(2*hold)) && all <= p.decidable(now)
}

package flow

import "time"

// Nothing is refused for a far name's sake for this long after the first mark, while the node learns which are near.
const learnNear = 500 * time.Millisecond

// A jam is all that waits for congested paths or in line, and the rate that those paths get together. Each alone is
// allowed a few letters, which is too much if they share a thin link.
type jam struct {
	names     int
	load      load
	meter     meter
	since     time.Duration
	refusedAt time.Duration
}

// Weigh counts what waits on a user's path, if that is congested or the user is in line because of one that is.
// It counts no more than one turn takes, since a path's own rule judges a deep queue.
func Weigh[T User, C any](t *Turns[T], now time.Duration, user T, p *Path[C]) {
	u, j := user.turn(), &t.jam
	var waiting load
	if u.waiting && t.Pressed(now) || p.Congested(now) && p.answering { // what a cut strands takes nothing from the others
		waiting = load{min(p.waiting.letters, 4*few), min(int(p.debt), firstWindow)}
	}
	if j.names == 0 && !recent(now, j.refusedAt) {
		j.meter, j.since = newMeter(now, firstWindow/2), now
	}
	if u.jammed.letters > 0 {
		j.names--
		j.meter.add(now, p.arrived-u.arrived)
	}
	if waiting.letters > 0 {
		j.names++
	}
	j.load = load{j.load.letters + waiting.letters - u.jammed.letters, j.load.bytes + waiting.bytes - u.jammed.bytes}
	u.jammed, u.arrived = waiting, p.arrived
}

// Refuse returns how long to wait before a body for a far name is offered again, or 0 if it can be accepted. That
// name's path may be congested, or else nothing shows that it shares the jam: then a small body needs a long line as well.
func (t *Turns[T]) Refuse(now time.Duration, size int, congested bool) (retryAfter time.Duration) {
	j, small := &t.jam, size <= 2*datagram
	long := t.waiting >= 2*few && t.Pressed(now) && now >= t.pressedAt+learnNear
	flooded, wait := recent(now, j.refusedAt), Patience
	switch {
	case long:
		wait = floodedPatience
	case j.names < 2 || now < j.since+gathering || small && (!congested || j.load.letters < few):
		return 0
	case flooded:
		wait = floodedPatience
	}
	excess := j.load.cost()/j.meter.rate(now) - wait.Seconds()
	if excess <= 0 {
		return 0
	}
	if !t.Pressed(now) {
		t.pressedAt, t.extra = now, leastTurns-firstTurns
	}
	t.markedAt, j.refusedAt = now, now
	return time.Duration(min(excess+1, 5)) * time.Second
}

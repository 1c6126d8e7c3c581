package link

import "time"

// A link's length leaves out waits for processors, or a shortage would feed on the adverts that it caused. But one friend
// may be short of time for hours while all around it are not, and would hold up the mail that it relays. Its
// acknowledgements say how long it has kept each packet.
const (
	tardyHalfLife = 30 * time.Second
	// A friend is tardy from the first of these usual waits, once that has lasted, until it is below the second.
	tardyFrom, tardyUntil = 12 * time.Millisecond, 6 * time.Millisecond
	tardyAfter            = 3 * time.Second
	// Its wait must also be this many times this node's own.
	tardyOverOwn = 4
	// On a slower link an acknowledgement also waits for the wire.
	tardyKbitPerS = 240
)

type tardiness struct {
	wait  Fading
	since time.Duration // it has been long, or 0
}

// note takes the time for which the friend has kept a packet that it was to answer at once. One pause counts for little.
func (t *tardiness) note(now, held time.Duration) {
	wait := t.wait.Left(now, tardyHalfLife)
	if wait < tardyUntil {
		t.since = 0
	}
	wait += (min(held, 4*max(wait, tardyFrom)) - wait) / 8
	if t.wait = (Fading{wait, now}); t.since == 0 && wait >= tardyFrom {
		t.since = now
	}
}

// Tardiness is how long the friend usually keeps a packet before it looks at it, if that stands out, and otherwise 0.
func (l *Link) Tardiness(now time.Duration) time.Duration {
	t := &l.tardiness
	if t.since == 0 || t.wait.At < t.since+tardyAfter || l.KbitPerS() < tardyKbitPerS || l.medium() != nil {
		return 0
	}
	if wait := t.wait.Left(now, tardyHalfLife); wait >= max(tardyUntil, tardyOverOwn*l.set.wait.Left(now, lagHalfLife)) {
		return wait
	}
	return 0
}

package link

import (
	"time"
)

// A friend knocks only while it cannot hear this end. So one run that goes on knocking while the session works both
// ways is a second copy of the friend. It never gets the link, so it cannot find that out for itself. Knocks that were
// recorded before this boot could fake it, so it is only reported.
const (
	// A late knock, and a link that then fails and recovers, can overlap with the session a few times.
	twinOverlaps = 4
	// twinMemory outlasts the gap between idle dials.
	twinMemory = 4 * idleRedial
)

type twin struct {
	from  Endpoint
	until time.Duration // 0 if there is none
}

// An overlap counts a run's knocks that each came after the session had been heard again.
type overlap struct {
	count int
	at    time.Duration // of the last
}

func (l *Link) noteTwin(now time.Duration, from Endpoint, c *caller) {
	o := &c.overlap
	if o.at <= l.handshake.openedAt || now > o.at+twinMemory {
		o.count = 0
	}
	if l.state != Up || l.session.heardAt < o.at+heartbeat/2 {
		return
	}
	o.count, o.at = o.count+1, now
	if o.count < twinOverlaps {
		return
	}
	known := l.twin.until != 0
	l.twin = twin{from, now + twinMemory}
	if !known {
		l.set.troubled(l)
	}
}

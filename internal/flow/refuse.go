package flow

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
)

const (
	// An offer is refused if what waits before it would take this long. That leaves slack in the 30 seconds.
	patience = 16 * time.Second
	// A name that is silent is taken to carry this many bytes a second, and to have room for the lead at once when it
	// is back. The trickle has no end, since an outage may last for days.
	trickle   = 1500
	leastLead = 6 * mail.MaxBody
	linkLead  = 1500 * time.Millisecond // of the node's slowest link, if that is more
	fastLink  = 10_000                  // kbit/s; with no slower link, small letters have no such limit
	// This many letters may always wait, if they are small.
	few = 8
)

// A Queue is what waits for one name. The zero value is empty.
type Queue struct {
	Letters, Bytes int
	// debt is the bytes that the trickle has not covered. So mail that an outage stranded is no sign of overload.
	debt   float64
	paidAt time.Duration
}

// Cost is about what a body of that size takes on a path.
func Cost(size int) int { return size + size/5 + 32 }

func (q *Queue) owed(now time.Duration) float64 {
	return max(0, min(q.debt-trickle*(now-q.paidAt).Seconds(), float64(q.Bytes)))
}

// Add counts a letter that was accepted at that time.
func (q *Queue) Add(at time.Duration, size int) {
	q.debt, q.paidAt = q.owed(at)+float64(Cost(size)), at
	q.Letters, q.Bytes = q.Letters+1, q.Bytes+Cost(size)
}

// Remove is for a letter that no longer needs the path.
func (q *Queue) Remove(size int) { q.Letters, q.Bytes = q.Letters-1, q.Bytes-Cost(size) }

// Conditions are what is known of the way to a name.
type Conditions struct {
	Rate        float64 // from [Path.Rate]
	Congested   bool
	SlowestLink int // of this node, in kbit/s, or 0 if none is known
}

// Refuse returns how long to wait before a body of that size is offered again, or 0 if it can be accepted.
func (q *Queue) Refuse(now time.Duration, size int, c Conditions) (retryAfter time.Duration) {
	small := size <= datagram
	if q.Letters == 0 || q.Letters < few && small {
		return 0
	}
	room, rate := c.Rate*patience.Seconds(), max(c.Rate, trickle)
	switch {
	case c.Congested:
	case c.SlowestLink == 0, small && c.SlowestLink >= fastLink:
		return 0
	default:
		room = max(room, float64(Cost(max(leastLead, c.SlowestLink*int(linkLead/time.Millisecond)/8))))
	}
	if small && !c.Congested {
		room += few * datagram
	}
	excess := q.owed(now) + float64(Cost(size)) - room
	if excess <= 0 {
		return 0
	}
	return min(time.Duration(excess/rate+1)*time.Second, time.Minute)
}

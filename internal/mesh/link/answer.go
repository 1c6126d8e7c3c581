package link

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A bare acknowledgement costs a packet, and wakes the friend. So it rides on a parcel where that delays no resend
// by much, and is not asked for where a loss would show without it.
const (
	// leastReplyWait outlasts the sync that a reply waits for on a usual disk.
	leastReplyWait = 20 * time.Millisecond
	// slowReplyWait outlasts those of a cheap card or a busy disk, where a copy would otherwise take four packets and not two.
	slowReplyWait = 120 * time.Millisecond
	// On a slow wire an answer costs nearly as much as a short parcel, so it waits this long for company.
	slowWait = 400 * time.Millisecond
	// The answer to more bytes than this does not wait for a wire of unknown rate. It would hold up the friend's window.
	shortParcel = mtu / 3
	// A link that fails more of its round trips than this would too often lose the packet that shows a loss, too.
	reliable = 0.15
	// An answer may take this much longer on the wire, which is within the slack of the friend's timeout.
	rideAirtime = 6 * time.Millisecond
)

// A debt is the acknowledgement that the friend is owed.
type debt struct {
	packets int           // that asked for one
	mail    bool          // a message caused one of them
	bytes   int           // of their parcels
	dueAt   time.Duration // wire.Never if nothing is owed
}

// replies says whether it pays to wait for a reply. A wait that needs its own alarm costs more than it could save.
type replies struct {
	dueAt time.Duration // 0 if none is expected
	late  float64       // the share that came later than that
	slow  float64       // the share of the friend's that took longer than leastReplyWait
}

func (r *replies) asked(now, wait time.Duration) {
	r.sent(now, false)
	r.dueAt = now + wait
}

func (r *replies) sent(now time.Duration, reply bool) {
	switch {
	case r.dueAt == 0:
	case now > r.dueAt:
		r.late, r.dueAt = r.late+(1-r.late)/8, 0
	case reply:
		r.late, r.dueAt = r.late-r.late/8, 0
	}
}

// answered takes the frame that first acknowledges a parcel to which the friend was to reply.
func (r *replies) answered(in *frame) {
	if r.slow -= r.slow / 4; in.parcel == nil || in.ack.held > leastReplyWait {
		r.slow += 0.25
	}
}

// replyWait is how long the friend may hold back an acknowledgement of that urgency, if that is one that awaits a reply.
func (s *Set) replyWait(now time.Duration, u urgency) time.Duration {
	if u == ackWithSlowReply {
		return slowReplyWait + s.Lag(now)
	}
	return leastReplyWait + s.Lag(now)
}

// owe takes a packet that came that long after the friend's last. A gap before it is reported at once, since the friend
// may have no timer on it. On a slow wire, pings in a row have come out of a queue, and share their answers.
func (l *Link) owe(now time.Duration, f *frame, mail, gap bool, pause time.Duration) {
	d, u := &l.session.owed, f.urgency
	if u != ackLater {
		d.packets, d.bytes, d.mail = d.packets+1, d.bytes+len(f.parcel), d.mail || mail
	}
	if u.awaitsReply() {
		l.replies.asked(now, l.set.replyWait(now, u))
	}
	switch m := l.medium(); {
	case m != nil:
		l.oweOnAir(now, m, f, gap)
	case u != ackLater && (f.parcel != nil || pause <= l.measured(pingBytes)) && d.bytes < shortParcel && l.slowWire():
		d.dueAt = min(d.dueAt, now+slowWait)
	case gap && !l.meter.lossy() || u == ackNow || u.awaitsReply() && l.replies.late > 0.5:
		d.dueAt = min(d.dueAt, now)
	case u.awaitsReply():
		d.dueAt = min(d.dueAt, l.replies.dueAt)
	}
}

// AckDue reports, within [Handler.Next], whether a packet is about to leave even with no parcel.
func (l *Link) AckDue(now time.Duration) bool {
	return l.session != nil && l.session.owed.dueAt <= now || l.train() != nil
}

// Offers reports, likewise, whether so many bytes could ride on a ping, or on an answer without making it late.
func (l *Link) Offers(now time.Duration, bytes int) bool {
	if l.slowWire() || l.medium() != nil || l.set.upkeep.crowdAt(now) > 0 { // there it is the bytes that cost
		return false
	}
	if l.AckDue(now) {
		return l.Airtime(bytes) <= rideAirtime
	}
	s := l.session
	return s != nil && s.heartbeatDue(now) && s.misses == 0 && !slices.ContainsFunc(s.flights, func(f flight) bool { return f.awaited() })
}

// HeardSince reports whether a packet of the friend has come after that time.
func (l *Link) HeardSince(then time.Duration) bool {
	return l.session != nil && l.session.heardAt > then
}

// answerOwed sends a bare acknowledgement if one is due, or says when it will be. It would wait for a busy wire
// anyway, and then goes with the parcel that is next.
func (l *Link) answerOwed(now time.Duration, o obstacle) time.Duration {
	at := l.session.owed.dueAt
	switch {
	case at != wire.Never && l.train() != nil:
		at = now
	case at == wire.Never || l.meter.grade != fair:
	case o == wireBusy:
		at = max(at, max(l.pacer.free, l.pacer.spaced)-pacingLeeway)
	case o == windowFull && l.pacer.window < firstWindow && l.session.owed.bytes < shortParcel: // only the round trip shows its queue
		at += min(max(0, l.meter.smooth-l.meter.base())/2, slowWait)
	}
	if at > now {
		return at
	}
	l.transmit(now, &frame{}, nil)
	return wire.Never
}

// urgencyOf says how soon a new parcel needs its acknowledgement. One that carries an answer which the friend is
// waiting for needs none: if it is lost, the friend tries again, and that shows the loss.
func (l *Link) urgencyOf(now time.Duration, c *carried) urgency {
	s := l.session
	crowded := 2*s.inFlight > l.window() || 2*len(s.unacked) > ackSpan || l.set.uplink.crowded(len(c.Bytes))
	switch {
	case crowded || s.misses > 0 || s.heartbeatDue(now) || len(c.Bytes) >= shortParcel && l.slowWire():
		return ackNow
	case c.Lazy || s.owed.packets > 0 && l.meter.failureRate() < reliable:
		return ackLater
	case c.Answered && l.replies.slow > 0.4 && l.Speaks(ThinRevision) && l.medium() == nil: // two in a row show a slow disk
		return ackWithSlowReply
	case c.Answered:
		return ackWithReply
	}
	return ackNow
}

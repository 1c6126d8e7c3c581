package link

import (
	"time"
)

// This is what a link does differently while a [medium] carries it. It measures no queue, rate or stall of its own, and its
// delay is that of the idle channel.

// openOnAir spares a new session its pings, since the handshake has shown that both directions work.
func (l *Link) openOnAir(now time.Duration, m *medium) {
	s := l.session
	l.meter.beginAnew(now, m.exchange())
	l.meter.confirmed = m.exchange()
	s.samples, s.timed, s.measured, s.takesFine = firstSamples, true, true, l.Speaks(ThinRevision)
	s.pingAt, s.pingOwed = now+m.silence(), !s.takesFine || l.pacer.cap.own > 0 // only a frame with no parcel tells those
	s.offset.given = firstReadings - 1                                          // a friend that misses it asks
	m.misses, m.dialAt = 0, min(m.dialAt, now)
	if m.stationAt = now; !l.leads() { // else it has heard the answer
		m.handshakes++
	}
	m.noteReply(ownReply)
}

// launchOnAir notes the flight of a frame that has just been given to the modem.
func (l *Link) launchOnAir(now, sentAt time.Duration, m *medium, f *frame, c *carried) *flight {
	s := l.session
	s.flights = append(s.flights, flight{number: s.sent, urgency: f.urgency, parcel: c, part: f.part, parts: f.parts, size: len(f.parcel),
		sentAt: sentAt, deadline: max(now, m.free) + m.timeout(now), leftAt: max(now, m.free) + m.air(len(f.parcel)), stood: m.stood, friendsTurns: l.turns.friends})
	return &s.flights[len(s.flights)-1]
}

// answeredOnAir takes a flight that an acknowledgement names.
func (l *Link) answeredOnAir(m *medium, f *flight) {
	if m.answeredStood, m.misses = max(m.answeredStood, f.stood), 0; !f.missed {
		m.noteFate(false)
	}
	l.set.unblock(m)
}

// missedOnAir takes one that is overdue.
func (l *Link) missedOnAir(m *medium) {
	m.misses++
	m.noteFate(true)
	l.set.unblock(m)
}

// measureOnAir takes the newest flight that an acknowledgement names.
func (l *Link) measureOnAir(now, arrived time.Duration, m *medium, f *flight, in *frame) {
	bare := barePacket
	if l.Thin() {
		bare = bareShortPacket
	}
	m.timeAnswer(now, arrived, f, in, bare)
	if l.meter.base() != m.exchange() { // it has come from a wire
		l.meter.beginAnew(now, m.exchange())
	}
	l.meter.sample(now, m.exchange(), true, l.set.mostLate)
	l.session.samples, l.session.timed = l.session.samples+1, true
	l.budget.refill()
}

// awaitsMedium reports whether a parcel must wait for a turn or an answer, and until when. One may always ride on an answer.
func (l *Link) awaitsMedium(now time.Duration, m *medium) (until time.Duration, waits bool) {
	switch {
	case !m.open(now):
		return m.opensAt(), true
	case l.missesTrain(nil):
		return now, true
	case m == l.set.narrow.medium:
		return l.set.narrow.clearAt, now < l.set.narrow.clearAt
	case l.AckDue(now):
		return 0, false
	}
	if l.set.unanswered(m) < mostUnanswered {
		if until = m.regainsTurnAt(); until <= now || !l.friendsTurn() {
			return 0, false
		}
		l.session.blocked = true
		return min(until, now+m.timeout(now)), true
	}
	l.session.blocked = true
	return now + m.timeout(now), true // the link that fills the window may leave the medium with no answer
}

// friendsTurn reports whether so much awaits an answer that the friend sends one at once. A further frame would collide with it.
func (l *Link) friendsTurn() bool {
	bytes := 0
	for i := range l.session.flights {
		if f := &l.session.flights[i]; f.parcel != nil && (f.awaited() || f.unproven) {
			bytes += f.size
		}
	}
	return bytes >= shortParcel
}

// unblock wakes the links that have waited for room in the medium's window.
func (s *Set) unblock(m *medium) {
	for l := range s.All() {
		if l.medium() == m && l.session.blocked {
			l.session.blocked = false
			l.wake()
		}
	}
}

// oweOnAir sets the time of an answer. One to a part waits for the rest, which would collide with it.
func (l *Link) oweOnAir(now time.Duration, m *medium, f *frame, gap bool) {
	l.chargeFriend(now, m)
	switch d := &l.session.owed; {
	case f.urgency == ackLater && !gap:
	case f.part+1 < f.parts:
		d.dueAt = now + m.air(barePacket+len(f.parcel)) + m.ackWait()
	case f.parcel == nil:
		d.dueAt = min(d.dueAt, now)
	case f.parts > 0 || d.bytes >= shortParcel:
		d.dueAt = min(d.dueAt, now+l.set.replyWait(now, ackWithReply))
	case !l.Speaks(ThinRevision): // its timers allow for no more
		d.dueAt = min(d.dueAt, now+min(slowWait, m.ackWait()))
	default:
		d.dueAt = min(d.dueAt, now+m.ackWait())
	}
}

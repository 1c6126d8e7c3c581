package link

import (
	"slices"
	"time"
)

// Each end knows how far its friend's monotonic clock is ahead of its own. So a moment can be passed from node to node,
// however long its packet waits in a queue, a wire or a socket, or for a resend.
const (
	readingGap    = 5 * time.Minute        // two crystals drift apart by about 30 ms in it
	firstReadings = 4                      // answers in a row that give one, as some may be lost
	closerBy      = 100 * time.Millisecond // a round trip that is so much quicker is worth another
	readingFields = 2 + 6 + 1
)

type offset struct {
	ahead  time.Duration
	known  bool
	given  uint8 // of the first readings
	tellAt time.Duration
	base   time.Duration // the quickest round trip as this end last told
}

// closest is the reading with the quickest round trip. It outlasts sessions, and the meter's memory of a link that was quick.
type closest struct{ ahead, roundTrip, at time.Duration }

// place gives the offset that lies within a round trip of least. That is the middle, unless a closer reading still fits,
// as it does not once the friend has restarted. A round trip that was not measured with the reading is not remembered.
func (c *closest) place(now, least, roundTrip time.Duration, measured bool) time.Duration {
	const crystalsDrift = 2000 // by one part in so many, with a wide margin
	doubt, fitted := c.roundTrip+closerBy+(now-c.at)/crystalsDrift, min(max(c.ahead, least), least+roundTrip)
	if c.at != 0 && roundTrip > doubt && (fitted-c.ahead).Abs() <= doubt {
		return fitted
	}
	if measured {
		*c = closest{least + roundTrip/2, roundTrip, now}
	}
	return least + roundTrip/2
}

// giveReading uses the last of a session's first pings, which crosses before any parcel, and then a short answer now and then.
// On a very slow wire a longer first ping would get the link given up more often.
func (l *Link) giveReading(leaves time.Duration, f *frame) {
	s := l.session
	if s.samples < firstSamples-1 || !l.Current() || f.parts > 0 || len(f.parcel) > finePart-readingFields {
		return
	}
	due := leaves >= s.offset.tellAt || s.offset.given < firstReadings || l.meter.base() < s.offset.base-closerBy
	if s.samples < firstSamples || s.offset.tellAt == 0 || f.ack.first && due {
		if s.offset.base = l.meter.base(); f.ack.first && s.offset.given < firstReadings {
			s.offset.given++
		}
		f.reading, s.offset.tellAt = max(leaves, time.Millisecond), leaves+max(readingGap, 32*l.address.Transport().idleGap())
	}
}

// takeReading comes before the frame's acknowledgement is taken.
func (l *Link) takeReading(arrived time.Duration, in *frame) {
	if in.reading == 0 {
		return
	}
	s, least := l.session, in.reading-arrived
	if !s.offset.known {
		s.offset.ahead, s.offset.known = l.closest.place(arrived, least, l.meter.base(), false), true
	}
	s.offset.ahead = max(s.offset.ahead, least)
	newest := widen(in.ack.newest, s.sent)
	i := slices.IndexFunc(s.flights, func(f flight) bool { return f.number == newest })
	if i < 0 {
		return
	}
	// Only the quickest round trips are taken to have equal halves. Another just bounds what is known.
	rtt := max(0, arrived-s.flights[i].sentAt-in.ack.held)
	if s.offset.ahead = min(s.offset.ahead, least+rtt); s.samples == 0 || rtt <= l.meter.base()*9/8 {
		s.offset.ahead = l.closest.place(arrived, least, rtt, true)
	}
}

// Ahead is what the friend's clock reads more than this node's. One on 891f273 does not say.
func (l *Link) Ahead() (_ time.Duration, known bool) {
	if l.session == nil {
		return 0, false
	}
	return l.session.offset.ahead, l.session.offset.known
}

package link

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// carried is a parcel that has been sent and not yet acknowledged.
type carried struct {
	Parcel
	seq    uint32
	resend bool
	done   bool // acknowledged or recalled
}

// A flight is one packet that wants an acknowledgement. Packet numbers are never reused, so even a late
// acknowledgement measures a round trip. That is how a link whose delay has grown learns of it.
type flight struct {
	number   uint32
	missed   bool
	alone    bool     // no parcel was ahead of it
	parcel   *carried // nil for a ping
	size     int
	sentAt   time.Duration // when it had gone onto the wire, by the nominal rate
	deadline time.Duration
}

const (
	missedFlightMemory = 4 * longestStall
	mostMissedFlights  = 2 * parcelSpan
)

// flush sends what the pacer allows, and returns when there may be more.
func (l *Link) flush(now time.Duration) time.Duration {
	s := l.session
	next := l.sendParcels(now)
	waiting := false
	for i := range s.flights {
		if f := &s.flights[i]; !f.missed {
			next, waiting = min(next, f.deadline), true
		}
	}
	if !waiting {
		at := s.pingAt
		switch {
		case s.misses > 0 || s.samples < firstSamples:
			at = s.missedAt + l.probeGap(now)
		case l.state == Out || l.meter.grade == ruined: // to notice the end of a hold-down, or of the loss
			at = min(at, s.heardAt+500*time.Millisecond)
		}
		if at <= now {
			at = l.launch(now, nil)
		}
		next = min(next, at)
	}
	if s.owed > 0 {
		l.transmit(now, frame{}, false)
	}
	return next
}

// probeGap slows the pings once a link has been given up, and more as the silence lasts.
func (l *Link) probeGap(now time.Duration) time.Duration {
	if l.state == Out && l.silent(now) {
		return min(max(200*time.Millisecond, (now-l.session.silentSince)/4), heartbeat)
	}
	return 0
}

func (l *Link) sendParcels(now time.Duration) (again time.Duration) {
	s := l.session
	if s.samples < firstSamples || l.state == Out && s.misses > 0 {
		return wire.Never
	}
	l.pacer.woken(now)
	for _, c := range s.unacked {
		if c.resend {
			if until, closed := l.pacer.closed(now); closed {
				return until
			}
			l.launch(now, c)
		}
	}
	for (s.inFlight == 0 || s.inFlight < l.window() && !l.meter.wantsQuiet(l.pacer.window == leastWindow)) && (len(s.unacked) == 0 || s.lastSeq-s.unacked[0].seq < parcelSpan) {
		if until, closed := l.pacer.closed(now); closed {
			return until
		}
		parcel, again := l.set.handler.Next(now, l.Slot)
		if parcel.Bytes == nil {
			return again
		}
		s.lastSeq++
		c := &carried{Parcel: parcel, seq: s.lastSeq}
		s.unacked, s.inFlight = append(s.unacked, c), s.inFlight+len(c.Bytes)
		l.launch(now, c)
	}
	return wire.Never
}

// launch sends a parcel, or a ping if it is nil, and returns its deadline.
func (l *Link) launch(now time.Duration, c *carried) time.Duration {
	s, f, mail := l.session, frame{flags: wantsAck}, false
	if c != nil {
		f, mail, c.resend = frame{flags: wantsAck | hasParcel, seq: uint16(c.seq), parcel: c.Bytes}, c.Mail, false
	}
	sentAt := now + l.transmit(now, f, mail)
	airtime := l.pacer.airtime(len(f.parcel))
	timeout := l.retryAfter(now)
	deadline := sentAt + airtime + timeout + timeout*time.Duration(min(s.misses, 8))/8
	if s.samples == 0 { // it has no round trip of its own to go by
		deadline += l.set.Stall(now)
	}
	if l.unwitnessed(now) {
		deadline += max(0, now-s.silentSince) / 2
	}
	if l.pacer.kbitPerS > 0 {
		sentAt += airtime
	}
	s.flights = append(s.flights, flight{number: s.sent, alone: s.inFlight == len(f.parcel), parcel: c, size: len(f.parcel), sentAt: sentAt, deadline: deadline})
	return deadline
}

// expire marks the flights that are overdue.
func (l *Link) expire(now time.Duration) {
	s := l.session
	for i := range s.flights {
		f := &s.flights[i]
		if f.missed || f.deadline > now {
			continue
		}
		if f.missed = true; f.parcel != nil {
			f.parcel.resend = true
		}
		// Packets of one burst fail together, so only those sent since the last word either way are evidence.
		if f.number > s.evidenceAfter {
			if s.misses == 0 {
				s.silentSince = f.sentAt
			}
			s.misses, s.missedAt, s.evidenceAfter = s.misses+1, now, s.sent
		}
	}
	for len(s.flights) > 0 && s.flights[0].missed &&
		(now-s.flights[0].deadline > missedFlightMemory || len(s.flights) > mostMissedFlights) {
		s.flights = slices.Delete(s.flights, 0, 1)
	}
}

func (l *Link) acknowledge(now time.Duration, ack frame) {
	s := l.session
	newest := widen(ack.newest, s.sent)
	answered, misses, wasSilent := false, s.misses, l.silent(now)
	s.flights = slices.DeleteFunc(s.flights, func(f flight) bool {
		age := newest - f.number
		if f.number > newest || age > 32 || age > 0 && ack.earlier>>(age-1)&1 == 0 {
			return false
		}
		l.set.answered = max(l.set.answered, f.sentAt)
		// A missed packet that only a later acknowledgement names was not late: its own was lost.
		if answered = true; age == 0 && ack.flags&promptAck != 0 {
			if f.missed || ack.flags&sharedAck != 0 {
				misses = 0
			}
			l.measure(now, f)
		}
		if c := f.parcel; c != nil && !c.done {
			l.release(c)
			l.set.handler.Acknowledged(now, l.Slot, c.Owner)
		}
		return true
	})
	if answered {
		if !wasSilent { // an outage says nothing of the loss
			l.meter.succeeded(misses)
		}
		s.misses, s.evidenceAfter, s.measured = 0, max(s.evidenceAfter, newest), true
	}
}

func (l *Link) measure(now time.Duration, f flight) {
	rtt := now - f.sentAt
	if rtt < 0 { // the link is faster than its nominal rate
		rtt = l.meter.base()
	}
	if l.meter.doubts(now, rtt) {
		l.set.noteStall(now, rtt-leastOverdue)
		return
	}
	l.meter.sample(now, rtt, f.alone, l.set.mostLate)
	l.session.samples++
	late := rtt - l.meter.base()
	if l.pacer.kbitPerS == 0 {
		late -= l.pacer.airtime(f.size)
	}
	if f.missed {
		l.set.noteStall(now, late)
	}
	if f.alone {
		l.set.noteLag(now, late)
		l.meter.clear = rtt - airtime(f.size, slowKbitPerS) // even if the link is far slower than it should be
	}
	l.meter.clear = min(l.meter.clear, rtt)
	// A smaller window would not shorten a wait for the processor, and the queue behind it would raise prices.
	l.pacer.acknowledged(f.size, l.session.inFlight, rtt-max(l.meter.base()+2*l.set.Lag(now), l.meter.clear), max(l.meter.base(), l.meter.clear))
}

func (l *Link) release(c *carried) {
	s := l.session
	i := slices.Index(s.unacked, c)
	s.unacked, s.inFlight, c.done = slices.Delete(s.unacked, i, i+1), s.inFlight-len(c.Bytes), true
}

// Recall offers the owner of each unacknowledged parcel, oldest first, and forgets those that are taken.
// A recalled parcel may have arrived all the same.
func (l *Link) Recall(take func(owner any) bool) {
	if l.session == nil {
		return
	}
	for _, c := range slices.Clone(l.session.unacked) {
		if take(c.Owner) {
			l.release(c)
		}
	}
}

package link

import (
	"slices"
	"time"
)

// A lazyParcel has been sent once, and its fate is not yet known.
type lazyParcel struct {
	owner  any
	number uint32
	size   int
}

// sendLazy sends a parcel that asks for no answer. Once too many are out for one acknowledgement to name, a ping does.
func (l *Link) sendLazy(now time.Duration, p Parcel) {
	s := l.session
	l.transmit(now, frame{urgency: ackIfNewest, seq: uint16(s.lastSeq), parcel: p.Bytes}, &p)
	s.lazy, s.inFlight = append(s.lazy, lazyParcel{p.Owner, s.sent, len(p.Bytes)}), s.inFlight+len(p.Bytes)
	if s.inFlight >= l.window() || len(s.lazy) >= ackSpan/2 {
		s.pingAt = now
	}
}

func (l *Link) settleLazy(now time.Duration, newest uint32, a *ack) {
	s := l.session
	for len(s.lazy) > 0 && s.lazy[0].number <= newest {
		p := s.lazy[0]
		s.lazy, s.inFlight = slices.Delete(s.lazy, 0, 1), s.inFlight-p.size
		if a.arrived(newest - p.number) {
			l.set.handler.Acknowledged(now, l.Slot, p.owner)
		} else {
			l.set.Lost(now, l.Slot, p.owner)
		}
	}
}

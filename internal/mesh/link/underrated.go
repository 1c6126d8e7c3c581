package link

import (
	"cmp"
	"time"
)

// A link keeps to its nominal rate, since a wire may let a burst through faster than it can go on. So a rate that is far
// too low holds it back, and its owner is told. The sign is long parcels that are answered as soon as pings.
const underratedAfter = 16 // such parcels in a row

type underrating struct {
	shortest time.Duration // the least round trip of a ping
	early    int
}

// noteEarly takes a round trip, which leaves out the flight's time at the nominal rate.
func (l *Link) noteEarly(now time.Duration, f *flight, rtt time.Duration) {
	u := &l.underrating
	if l.pacer.kbitPerS == 0 || l.pacer.gauged {
		return
	}
	switch limit := u.shortest - max(l.pacer.airtime(f.size)/2, 2*pacingLeeway); {
	case f.size == 0 && rtt > 0:
		u.shortest = min(cmp.Or(u.shortest, rtt), rtt)
	case f.size < shortParcel:
	case rtt >= limit:
		u.early = 0
	case now-f.sentAt < limit && u.early < underratedAfter: // with the friend's wait, which its own rate may overstate
		if u.early++; u.early == underratedAfter {
			l.set.troubled(l)
		}
	}
}

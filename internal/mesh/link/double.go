package link

import "time"

// Each lost packet adds a round trip to a message that needs many crossings in series. So a short parcel goes twice if its
// relay asks for that, or if the link is long, nearly idle and has lately lost one. See journal/long-lossy-links.md.
const (
	// On a link with a shorter round trip, a resend comes soon enough.
	doubledFrom = 200 * time.Millisecond
	// A loss counts for so many round trips. The meter's rate of loss would need half a minute to follow a storm.
	doubledFor = 16
	// The second copy takes at most one part in so many of a round trip.
	doubledParts = 32
)

// goesTwice reports whether a second copy follows a parcel that has just been sent whole. None gets a third.
func (l *Link) goesTwice(now time.Duration, c *carried, first bool) bool {
	return first && c.Twice && !l.slow() && l.medium() == nil || l.resendIsDear(now, c)
}

func (l *Link) resendIsDear(now time.Duration, c *carried) bool {
	s, roundTrip := l.session, l.meter.base()
	if roundTrip < doubledFrom || s.missedAt == 0 || now-s.missedAt > doubledFor*roundTrip {
		return false
	}
	queues := l.meter.timeout() > roundTrip+roundTrip/4 // then the loss may be an overflow, which more packets would worsen
	if queues || c.Lazy || l.hasty() || isRadio(l.address) {
		return false
	}
	return l.likely(len(c.Bytes)) < roundTrip/doubledParts && s.inFlight < firstWindow/2
}

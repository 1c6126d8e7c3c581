package link

import "time"

// A message between friends needs about eight crossings in series, and each lost packet adds a round trip. So a long link that
// has lately lost one sends its short parcels twice, while it is nearly idle. See journal/long-lossy-links.md.
const (
	// On a link with a shorter round trip, a resend comes soon enough.
	doubledFrom = 200 * time.Millisecond
	// A loss counts for so many round trips. The meter's rate of loss would need half a minute to follow a storm.
	doubledFor = 16
	// The second copy takes at most one part in so many of a round trip.
	doubledParts = 32
)

func (l *Link) worthDoubling(now time.Duration, c *carried) bool {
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

package link

import (
	"cmp"
	"time"
)

// A modem may hold the channel for far longer before each frame than the frame's bytes take, and its owner seldom says so.
// Timers that went by the bytes would fill its queue with repeats. So a link measures that time, by its quickest ping.
const (
	// usualKeyUp is the default of KISS. Tries allow for some of it until a ping has been answered.
	usualKeyUp   = 500 * time.Millisecond
	assumedKeyUp = usualKeyUp / 2
	longestKeyUp = 2 * usualKeyUp
)

// A keying outlives sessions.
type keying struct {
	radio    Transport
	quickest time.Duration // round trip on it, or 0
}

// noteKeying takes a round trip, with the time that its answer was held. The first ping may have met a queue, and a
// busy link sends no second. So a lone parcel that is far quicker lowers the measure.
func (l *Link) noteKeying(f *flight, rtt time.Duration) {
	k, t := &l.keying, l.address.Transport()
	if t.BitPerS == 0 || f.size > 0 && (k.radio != t || f.parts > 0 || !f.alone || rtt > k.quickest/2) || rtt < t.exchange()/2 { // the last has come by a wire
		return
	}
	if k.radio != t {
		*k = keying{radio: t}
	}
	k.quickest = min(cmp.Or(k.quickest, rtt), rtt)
}

// measuredKeyUp leaves out what is within the slack of the timers.
func (l *Link) measuredKeyUp(t Transport) (keyUp time.Duration, known bool) {
	if l.keying.radio != t {
		return t.KeyUp, t.KeyUp > 0
	}
	if l.keying.quickest < frameExchanges*t.exchange() {
		return t.KeyUp, true
	}
	return t.KeyUp + min((l.keying.quickest-t.exchange())/2, longestKeyUp), true
}

// timing is the transport as timers should take it.
func (l *Link) timing(to Endpoint) Transport {
	t := to.Transport()
	if t.BitPerS == 0 {
		return t
	}
	keyUp, known := l.measuredKeyUp(t)
	if !known {
		keyUp = max(0, assumedKeyUp-t.exchange()/2)
	}
	t.KeyUp = keyUp
	return t
}

// keyingTime is what a frame of that parcel, or of none, costs besides its bytes. One of a parcel brings an answer.
func (l *Link) keyingTime(c *carried) time.Duration {
	keyUp, _ := l.measuredKeyUp(l.address.Transport())
	if c != nil {
		return 2 * keyUp
	}
	return keyUp
}

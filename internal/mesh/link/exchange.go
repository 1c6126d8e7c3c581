package link

import "time"

// A radio channel may be so slow that timers which suit a wire would fill it. So each has a floor, counted in exchanges:
// the time that a ping and its answer take on the air. On other transports that is 0.
const (
	// Pings are this far apart, which keeps an idle link under 1% of the channel with the directory's hellos.
	idleExchanges = 115
	// An answer may wait for a whole frame of the friend's, which is about this long.
	frameExchanges = 4
	// Dials are this far apart. One and its answer take two.
	dialExchanges = 8

	// longestIdle bounds that for a lone link with no limit on airtime.
	longestIdle = 75 * time.Second

	barePacket = sealedHeader + tagSize + usualFrameHeader + 2 // with the field for fine parts, and no parcel
)

func (t Transport) exchange() time.Duration {
	if t.BitPerS == 0 {
		return 0
	}
	return 2 * t.OnAir(barePacket)
}

// idleGap is the least time between packets that nobody waits for.
func (t Transport) idleGap() time.Duration {
	return max(min(idleExchanges*t.exchange(), longestIdle), min(t.rationedGap(), longestBeat))
}

// rationedGap is the time in which a limit on airtime allows ten exchanges, or 0.
func (t Transport) rationedGap() time.Duration {
	if t.Airtime == 0 {
		return 0
	}
	return 10 * t.exchange() * 100 / time.Duration(t.Airtime)
}

// frameTime is how long an answer may wait for the channel.
func (t Transport) frameTime() time.Duration { return frameExchanges * t.exchange() }

// Company says how long a parcel should wait for more to carry, and how many bytes fit its frame. On a radio channel the
// wait is a quarter of what a second packet's headers would take. Elsewhere both are 0.
func (l *Link) Company() (wait time.Duration, bytes int) {
	if l.address == nil || l.address.Transport().BitPerS == 0 {
		return 0, 0
	}
	t := l.address.Transport()
	return t.exchange() / 8, min(t.MTU-framing, MaxParcel)
}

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

	// longestIdle keeps a session's silence under keyLife.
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
	return min(max(idleExchanges*t.exchange(), t.rationedGap()), longestIdle)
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

// rested takes a round trip, before the meter does. Idle pings are too few for an average to forget the last queue.
func (l *Link) rested(f *flight, rtt time.Duration) {
	if m, gap := &l.meter, l.timing(l.address).idleGap(); gap > 0 && rtt > 0 && f.sentAt-m.sampledAt >= gap {
		m.smooth, m.vary = min(m.smooth, rtt), min(m.vary, rtt/4)
	}
}

// mayDial counts a dial on a radio channel, unless the last was too recent. The friend's other addresses keep their pace.
func (l *Link) mayDial(now time.Duration, to Endpoint) bool {
	exchange, b := l.timing(to).exchange(), &l.budget
	if exchange == 0 {
		return true
	}
	if now < b.airAt[to] || !l.affordsDial(now, to, now-b.airAt[to]) {
		return false
	}
	if b.airAt == nil {
		b.airAt = map[Endpoint]time.Duration{}
	}
	b.airAt[to] = now + dialExchanges*exchange
	return true
}

// Company says how long a parcel should wait for more to carry, and how many bytes fit its frame. On a radio channel the
// wait is a quarter of what a second packet's headers would take. Elsewhere both are 0.
func (l *Link) Company() (wait time.Duration, bytes int) {
	if l.address == nil || l.address.Transport().BitPerS == 0 {
		return 0, 0
	}
	t := l.address.Transport()
	return t.exchange() / 8, min(t.MTU-framing, MaxParcel)
}

// fillsChannel reports whether no parcel may follow one of that size on a radio. Unless it asks for an answer, a ping must.
func (l *Link) fillsChannel(size int) bool {
	return l.address.Transport().BitPerS > 0 && l.brimful(size+3*Overhead)
}

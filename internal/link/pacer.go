package link

import "time"

// A pacer keeps the queue in the node, where it can be reordered and rerouted, and out of the radio.
// The nominal rate spaces packets. A window that shrinks as the round trip grows covers a missing or wrong rate.
type pacer struct {
	kbitPerS int // 0 if not known
	free     time.Duration
	window   int
}

const (
	leastWindow  = 2 * MaxPacket
	firstWindow  = 3 * MaxPacket
	targetQueue  = 45 * time.Millisecond // one full packet on the slowest usual radio
	pacingLeeway = 2 * time.Millisecond  // timers are no finer
)

func (p *pacer) rate() int {
	if p.kbitPerS == 0 {
		return assumedKbitPerS
	}
	return p.kbitPerS
}

// airtime is how long that many bytes take to go onto the wire.
func (p *pacer) airtime(bytes int) time.Duration {
	return time.Duration(bytes) * 8 * time.Millisecond / time.Duration(p.rate())
}

// charge counts a packet, and returns how long it waits behind earlier ones.
func (p *pacer) charge(now time.Duration, size int) (wait time.Duration) {
	if p.kbitPerS == 0 {
		return 0
	}
	wait = max(0, p.free-now)
	p.free = now + wait + p.airtime(size+ipHeaders)
	return wait
}

// opens is when the next parcel may go.
func (p *pacer) opens() time.Duration { return p.free - pacingLeeway }

// acknowledged adapts the window to the queue that a packet of that size met.
func (p *pacer) acknowledged(size, inFlight int, queue time.Duration) {
	switch {
	case queue > targetQueue:
		p.window = max(leastWindow, p.window-size/2)
	case 2*inFlight >= p.window:
		p.window = min(parcelSpan*MaxPacket, p.window+size/2)
	}
}

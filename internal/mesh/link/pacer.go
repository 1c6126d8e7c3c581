package link

import (
	"cmp"
	"time"
)

// A pacer keeps the queue in the node, where it can be reordered and rerouted, and out of the radio.
// The nominal rate spaces packets. A window that shrinks as the round trip grows covers a missing or wrong rate.
type pacer struct {
	nominal  int  // kbit/s, or 0 if not known
	kbitPerS int  // the same, or 0 while it is in doubt: see reviewRate
	gauged   bool // the nominal rate is the gauge's
	free     time.Duration
	spaced   time.Duration // like free, by the measured rate of a slow wire that has no nominal one
	window   int
	cap      rateCap
	policer  policer
	wakeAt   time.Duration // when it last asked to be called again, or 0
	ahead    Fading        // how far it sends ahead, since those calls have come late
}

const (
	// The last parcel may overshoot, so this allows two. A third would leave a radio's buffer no room for acknowledgements.
	leastWindow   = MaxPacket
	firstWindow   = 3 * MaxPacket
	targetQueue   = 45 * time.Millisecond // one full packet on the slowest usual radio
	pacingLeeway  = 2 * time.Millisecond  // timers are no finer
	longestBurst  = 40 * time.Millisecond
	burstHalfLife = 500 * time.Millisecond
)

// usable is the rate that the link can and may carry, or 0 if neither is known.
func (p *pacer) usable() int { return lowerRate(p.nominal, p.cap.kbitPerS()) }

// airtime is how long that many bytes take to go onto the wire.
func (p *pacer) airtime(bytes int) time.Duration {
	return airtime(bytes, cmp.Or(p.kbitPerS, lowerRate(p.nominal, assumedKbitPerS)))
}

func airtime(bytes, kbitPerS int) time.Duration {
	return time.Duration(bytes) * 8 * time.Millisecond / time.Duration(kbitPerS)
}

// charge counts a packet that begins to go onto the wire at that time.
func (p *pacer) charge(leaves time.Duration, size int) {
	if p.nominal > 0 { // a wire is no faster for a rate that is in doubt
		p.free = leaves + airtime(size+ipHeaders, p.nominal)
	}
	if limit := p.policer.kbitPerS; limit > 0 {
		p.policer.free = max(p.policer.free, leaves) + airtime(size+ipHeaders, limit)
	}
}

// woken begins a turn of sending. A node that gets the processor late must send enough to last until its next turn,
// or a link would carry one packet a turn whatever its rate.
func (p *pacer) woken(now time.Duration) {
	if idle := now - p.wakeAt - pacingLeeway; p.wakeAt != 0 && idle > 0 {
		p.ahead = Fading{min(p.ahead.Left(now, burstHalfLife)+idle, longestBurst), now}
	}
	p.wakeAt = 0
}

// closed reports whether the next parcel must wait, and until when.
func (p *pacer) closed(now time.Duration) (until time.Duration, closed bool) {
	free := max(p.free, p.cap.free, p.policer.free, p.spaced)
	if free-pacingLeeway-p.ahead.Left(now, burstHalfLife) <= now {
		return 0, false
	}
	p.wakeAt = free - pacingLeeway
	return p.wakeAt, true
}

// acknowledged adapts the window to whether packets of that size in all met a queue.
func (p *pacer) acknowledged(size int, crowded, queued bool) {
	switch {
	case queued:
		p.window = max(leastWindow, p.window-size/2)
	case crowded:
		p.window = min(parcelSpan*MaxPacket, p.window+size/2)
	}
}

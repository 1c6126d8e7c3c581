package mail

import (
	"time"

	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

// All that is accepted for a silent name must cross its path when that is back, perhaps with other senders' mail,
// and later mail waits behind it. So a client may run only so far ahead of a slow trickle: by what the path can be
// expected to carry in a few seconds. The trickle has no end, since an outage may last for days.
const (
	trickleRate = 1500 // bytes a second
	// A path that nothing is known of takes this much, and as much as the node's slowest link carries in linkLead.
	leastLead = 6 * MaxBody
	linkLead  = 1500 * time.Millisecond
	// Small letters are not limited if no link is slower than this many kbit/s. They are 100,000 at most.
	fastLink = 10_000
	// Past the quota, a client may still offer one small letter a second, and a few at once.
	spareGap   = time.Second
	spareBurst = 8
	// The name may come back at any time, so a client is asked back no later than this.
	longestQuotaRetry = time.Minute
)

// A quota is what a peer has been offered, and what its path has shown.
type quota struct {
	paidAt     time.Duration // when the trickle will have covered every letter
	charged    bool          // for the letters of earlier boots
	pace       float64       // pieces a second, when some last arrived
	overloaded bool          // the path has been offered too much, and its queue has not been short since
	spare      relay.Allowance
}

// SetSlowestLink reports the lowest rate that any of the node's links is known to have, or 0.
func (b *Box) SetSlowestLink(kbitPerS int) { b.crowd.slowestLink = kbitPerS }

func trickleTime(bytes int) time.Duration { return time.Duration(bytes) * time.Second / trickleRate }

func (p *peer) charge(l *letter) {
	p.paidAt = max(p.paidAt, l.offeredAt()) + trickleTime(max(l.size, messageOverhead))
	p.paidAt = min(p.paidAt, l.offeredAt()+trickleTime(p.bytes))
}

// chargeRecovered counts letters of earlier boots from when they were offered, so that a restart neither frees the
// quota nor fills it.
func (p *peer) chargeRecovered() {
	if p.charged {
		return
	}
	p.charged, p.paidAt = true, -wire.Never
	for _, s := range p.streams {
		for _, l := range s.letters {
			if !l.gone {
				p.charge(l)
			}
		}
	}
}

// lead is how many bytes the client may be ahead of the trickle.
func (b *Box) lead(p *peer, small bool) int {
	proven := int(min(p.pace*floodedWait.Seconds()*float64(p.bytes)/float64(p.pieces), maxPeerBytes))
	switch {
	case p.overloaded:
		return proven
	case b.crowd.slowestLink == 0, small && b.crowd.slowestLink >= fastLink:
		return maxPeerBytes
	}
	return max(leastLead, proven, int(min(int64(b.crowd.slowestLink)*linkLead.Milliseconds()/8, maxPeerBytes)))
}

// checkQuota limits mail for a name that is silent, or whose stranded mail has not had time to drain.
func (b *Box) checkQuota(now time.Duration, p *peer, o *Offer) error {
	if p.letters == 0 || !p.silent() && now >= p.stranded.until {
		return nil
	}
	p.chargeRecovered()
	wait := min(p.paidAt-now, trickleTime(p.bytes)) - trickleTime(b.lead(p, o.small())-len(o.Body))
	if wait <= 0 {
		return nil
	}
	if o.small() || !p.silent() {
		wait = spareGap
	}
	return &Busy{"as much mail is waiting for " + string(p.name) + " as its path can soon carry", retryAfter(wait, longestQuotaRetry)}
}

// spares reports whether an offer is taken although its name has too much waiting. That needs a name that is silent, or
// a queue of larger letters. Else a thousand senders to one name would each keep this rate.
func (p *peer) spares(now time.Duration, o *Offer) bool {
	return o.small() && (p.silent() || p.pieces >= 2*p.letters) && p.spare.Take(now, 1, spareBurst, spareGap) == 0
}

func (o *Offer) small() bool { return len(o.Body) <= pieceSize }

func (p *peer) silent() bool { return p.tries > 1 || p.tries > 0 && !p.located }

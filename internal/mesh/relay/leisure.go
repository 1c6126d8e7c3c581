package relay

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// A receipt is half the size of the packet that it would need, and as large as that packet's acknowledgement. So on a
// link that other mail uses, it waits a little for something to ride with. A sender's own mail never makes it wait.
const (
	leastLeisure = 25 * time.Millisecond
	// On a thin link packets are far apart, so it waits for as long as a few of them take.
	thinLeisureBytes, mostLeisure = 600, time.Second
	// A link counts as used for this many such waits.
	busyLeisures = 4

	// leisurelyKind stands for such a Signal in an envelope.
	leisurelyKind = unsealedKind - 1
)

func leisureOn(l *link.Link) time.Duration {
	if !thin(l) {
		return leastLeisure
	}
	return min(l.Airtime(thinLeisureBytes), mostLeisure)
}

// traffic is the last mail that has left by a link.
type traffic struct {
	ends  wire.ID // both together
	until time.Duration
}

func (t *traffic) note(now, leisure time.Duration, p *Packet) {
	if p.Kind == Body || p.Kind == Signal {
		*t = traffic{p.From ^ p.To.ID, now + busyLeisures*leisure}
	}
}

// leisureUntil is how long all that waits for a link may do so, or 0.
func (p *port) leisureUntil(leisure time.Duration) (until time.Duration) {
	signals := p.lanes[signalLane].packets
	if len(signals) == 0 {
		signals = p.lanes[receiptLane].packets
	}
	if len(signals) < p.ready || p.ready == 0 {
		return 0
	}
	until = wire.Never
	for _, s := range signals {
		if !s.Leisurely || s.since > p.traffic.until || s.From^s.To.ID == p.traffic.ends {
			return 0
		}
		until = min(until, s.since+leisure)
	}
	return until
}

func (p *Packet) kindByte() byte {
	if p.Leisurely {
		return leisurelyKind
	}
	if p.abridged() {
		return abridgedKind
	}
	return byte(p.Kind)
}

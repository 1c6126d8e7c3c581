package mail

import (
	"time"

	"harborline.example/voltmesh/internal/relay"
)

// An urgent letter needs no turn, and congestion does not refuse it. It keeps its place in its stream, so the letters
// before it become urgent too. A client may offer half of what relays allow, which leaves room for those and for resends.
const (
	urgentBurst  = relay.UrgentBurst / 2 // pieces
	urgentGap    = 2 * relay.UrgentGap
	urgentWindow = 2 * firstWindow
)

func (b *Box) allowUrgent(now time.Duration, o *Offer) error {
	if wait := b.urgent.Take(now, pieceCount(len(o.Body)), urgentBurst, urgentGap); wait > 0 {
		return &Busy{"this node has used up its allowance of urgent mail", (wait + time.Second - 1).Truncate(time.Second)}
	}
	return nil
}

// hurry is called when an urgent letter is offered, before it joins its stream.
func (b *Box) hurry(now time.Duration, p *peer) {
	b.leaveCrowd(p)
	// Copies of earlier letters may be far back in a queue.
	if p.urgent == 0 && p.letters > 0 && (p.congested(now) || now < p.queuedUntil || b.crowd.markedWithin(now, congestedQueue)) {
		p.rewind()
	}
	p.markedInARow, p.queuedUntil = 0, 0
	if p.letters > 0 {
		b.dispatch(p)
	}
}

package link

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A link that waits for airtime stays in the circuit, since it may be the only way. But it carries next to nothing, so it
// counts as doubtful until a good part of the allowance is back. Its length stays, since adverts would take that airtime.

// remindGap is how often its packets look for a way round, which may open at any time.
const remindGap = 6 * time.Second

type shortage struct {
	usedUp   bool
	remindAt time.Duration
}

// UsedUp reports whether the link is doubtful for lack of airtime, which can last for hours.
func (l *Link) UsedUp() bool { return l.shortage.usedUp && l.state.InCircuit() }

func (l *Link) scarce() bool { return l.address.Transport().Airtime > 0 && l.set.scarce(l.address) }

// reviewAirtime makes nothing of a shortage that all of the node's links have. It returns when to look again.
func (l *Link) reviewAirtime(now time.Duration) time.Duration {
	s, was := &l.shortage, l.shortage.usedUp
	short := l.scarce() && (was || l.frameWait(now, MaxParcel) > 0)
	s.usedUp = short && slices.ContainsFunc(l.set.links, func(o *Link) bool { return o != nil && o.state.InCircuit() && !o.scarce() })
	if s.usedUp != was || was && now >= s.remindAt {
		s.remindAt = now + remindGap
		l.set.handler.Changed(now, l.Slot)
	}
	switch {
	case s.usedUp:
		return s.remindAt
	case short:
		return now + remindGap
	}
	return wire.Never
}

package mail

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A window for each peer can't hold back a node that writes to hundreds of peers behind one full link, because no
// window is below one piece. So peers also take turns: only so many at once may wait for their first answer.
//
// While paths are clear that number grows as fast as it is needed. If answers tell of congestion while peers wait
// for a turn, the node is pressed. Then every sending to a far name takes a turn, the number shrinks and grows as a
// window does, and offers beyond it are refused. Names on this side of the hot link are not held back.
const (
	firstTurns = 8
	leastTurns = 2
	// A node that is offered under two messages a second is light. It keeps its first turns, and a longer line.
	offerMemory  = 5 * time.Second
	lightOffers  = 10
	lightWaiting = 64
	// A node stays pressed for this long after the last word of congestion.
	pressedFor = 20 * time.Second
	// Notices put a resend off for this long at most, since a relay may lie.
	longestQueued = 20 * time.Second
	// It refuses nothing for this long at first, while it learns which names are near.
	learnNear = 500 * time.Millisecond
	// While it is, waiting peers are looked through this often for any that have turned out to be near.
	nearCheckGap = 250 * time.Millisecond
)

type turn uint8

const (
	needsTurn turn = iota
	waitsForTurn
	hasTurn
	hadTurn // and needs another only if the node is pressed
)

type crowd struct {
	extra   float64 // turns beyond firstTurns; negative if there are fewer
	taken   int
	waiting []*peer
	drain   drain // of those

	offers    float64 // refused ones too, fading
	offeredAt time.Duration

	pressed   bool
	marks     float64       // the share of answers that tell of congestion, fading
	markedAt  time.Duration // 0 if never
	rtt       time.Duration // of marked receipts
	pressedAt time.Duration
	checkedAt time.Duration

	slowestLink int    // kbit/s; 0 if no rate is known
	throng      throng // of those who write to this node
}

func (c *crowd) turns() float64 {
	if c.light() {
		return firstTurns + max(0, c.extra)
	}
	return firstTurns + c.extra
}

func (c *crowd) light() bool { return c.offers < lightOffers }

func (c *crowd) grow(by float64) { c.extra = max(leastTurns-firstTurns, c.extra+by) }

func (c *crowd) markedWithin(now, span time.Duration) bool {
	return c.markedAt != 0 && now-c.markedAt < span
}

// far reports whether mail for a name may have to cross the hot link.
func (b *Box) far(now time.Duration, to identity.Name) bool {
	p := b.peers[to]
	return p != nil && (p.markedInARow >= 2 && p.congestedWithin(now, 3*pressedFor) || now < p.queuedUntil) || !b.office.Near(now, to)
}

// takeTurn reports whether something may be sent to the peer now. If not, it is dispatched when its turn comes.
func (b *Box) takeTurn(now time.Duration, p *peer) bool {
	c := &b.crowd
	c.pressed = c.pressed && c.markedWithin(now, pressedFor)
	switch {
	case p.turn == waitsForTurn, b.pausing(now, p):
		return false
	case p.turn == hasTurn || p.armed() || p.name == b.name || p.urgent > 0:
	case c.pressed && !b.far(now, p.name), !c.pressed && p.turn == hadTurn:
		p.turn = hadTurn
	case len(c.waiting) > 0 || float64(c.taken) >= c.turns():
		if len(c.waiting) == 0 {
			c.drain = newDrain(now)
		}
		p.turn, c.waiting = waitsForTurn, append(c.waiting, p)
		return false
	default:
		p.turn, c.taken = hasTurn, c.taken+1
	}
	return true
}

// endTurn is called when a peer has answered, or has been silent for too long.
func (b *Box) endTurn(now time.Duration, p *peer) {
	c := &b.crowd
	if p.turn != hasTurn {
		return
	}
	p.turn, c.taken = hadTurn, c.taken-1
	switch {
	case len(c.waiting) > 0 && !c.markedWithin(now, congestedQueue):
		c.grow(1)
	case len(c.waiting) == 0 && c.taken == 0 && !c.pressed:
		c.extra = max(0, c.extra-1)
	}
}

// runCrowd hands out the turns that are free.
func (b *Box) runCrowd(now time.Duration) (next time.Duration) {
	c := &b.crowd
	if len(c.waiting) == 0 {
		return wire.Never
	}
	if c.pressed && now-c.checkedAt >= nearCheckGap {
		c.checkedAt = now
		c.waiting = slices.DeleteFunc(c.waiting, func(p *peer) bool {
			near := !b.far(now, p.name)
			if near {
				p.turn = hadTurn
				b.dispatch(p)
			}
			return near
		})
	}
	for ; len(c.waiting) > 0 && float64(c.taken) < c.turns(); c.waiting = c.waiting[1:] {
		c.waiting[0].turn, c.taken = hasTurn, c.taken+1
		c.drain.add(now, 1)
		b.dispatch(c.waiting[0])
	}
	if c.pressed && len(c.waiting) > 0 {
		return c.checkedAt + nearCheckGap
	}
	return wire.Never
}

// leaveCrowd forgets a peer that is owed nothing.
func (b *Box) leaveCrowd(p *peer) {
	switch p.turn {
	case hasTurn:
		b.crowd.taken--
	case waitsForTurn:
		b.crowd.waiting = slices.DeleteFunc(b.crowd.waiting, func(other *peer) bool { return other == p })
	}
	p.turn = needsTurn
}

// notePath takes word of whether the way to a far name is congested, from a receipt or from a look-up.
func (c *crowd) notePath(now time.Duration, congested bool) {
	if c.marks -= c.marks / 4; !congested {
		return
	}
	c.marks, c.markedAt = c.marks+0.25, now
	if !c.pressed && c.marks > 0.5 && len(c.waiting) > 0 {
		c.pressed, c.pressedAt, c.extra, c.drain = true, now, leastTurns-firstTurns, newDrain(now)
	}
}

// steerCrowd takes a receipt that shows progress.
func (b *Box) steerCrowd(now time.Duration, p *peer, rtt time.Duration, congested bool) {
	c := &b.crowd
	if p.markedInARow++; !congested {
		p.markedInARow, p.queuedUntil = 0, 0
	}
	if congested || p.turn == hasTurn {
		c.notePath(now, congested)
	}
	switch {
	case congested:
		if c.rtt += (min(rtt, maxTimeout) - c.rtt) / 4; c.pressed {
			c.grow(-c.marks / 2)
		}
	case c.pressed && p.turn == hasTurn && len(c.waiting) > 0:
		c.grow(max(1/c.turns(), 0.25-c.marks))
	}
	b.endTurn(now, p)
}

// Delayed takes a relay's word that a body for that name is queued there.
func (b *Box) Delayed(now time.Duration, name identity.Name, next time.Duration) {
	if p := b.peers[name]; p != nil && p.armed() {
		p.queuedUntil = max(p.queuedUntil, now+next+congestedQueue)
		p.steer(now, 0, true)
		b.crowd.notePath(now, true)
	}
}

// onlyQueued reports whether a peer's silence is explained by the queues that this node's mail has lately met.
func (b *Box) onlyQueued(now time.Duration, p *peer) bool {
	c := &b.crowd
	if now < p.queuedUntil && now-p.waitingSince < longestQueued {
		return true
	}
	suspect := p.congested(now) || p.turn == hasTurn && (c.pressed || c.marks > 0.4 && c.markedWithin(now, congestedQueue))
	return suspect && now-p.waitingSince < max(congestedQueue, 2*c.rtt, 2*p.rtt)
}

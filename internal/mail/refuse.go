package mail

import (
	"math"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// An offer is refused for congestion only if it would wait for long behind others of the same client. Mail that an
// outage has stranded is no sign of overload, and so is left out of that count until it has had time to drain.
const (
	drainStranded = 30 * time.Second
	longestLine   = 8 * time.Second // that a far name may expect to wait for its turn
	// A guess at a long wait is poor, and a refusal costs the network nothing. So clients are asked back soon.
	longestRetry = 5 * time.Second
)

// A backlog is what waited for a peer when it was last out of reach.
type backlog struct {
	letters, bytes int
	until          time.Duration
}

// noteStranded is called at a timeout.
func (p *peer) noteStranded(now time.Duration) {
	if (!p.located || p.tries > dataResends) && !p.congestedWithin(now, congestionSpan) {
		p.stranded = backlog{p.letters, p.bytes, now + drainStranded}
	}
}

func congestedPath(cause string, wait time.Duration) *Busy {
	return &Busy{cause + " is congested", min(max(wait.Round(time.Second), time.Second), longestRetry)}
}

// checkPeer refuses what cannot be expected to move. A peer that is merely out of reach gets the whole quota.
func (b *Box) checkPeer(now time.Duration, p *peer, weight int) error {
	if p.letters >= maxPeerLetters || p.bytes+weight > maxPeerBytes {
		return &Busy{"too much mail is waiting for " + string(p.name), slowProbe}
	}
	if p.full && p.letters >= fullPeerQueue {
		return &Busy{"the inbox of " + string(p.name) + " is full", probeInterval}
	}
	letters, bytes := p.letters, p.bytes
	if now < p.stranded.until {
		letters, bytes = letters-p.stranded.letters, bytes-p.stranded.bytes
	}
	if letters < shortQueue {
		return nil
	}
	path, room := "the path to "+string(p.name), p.room(now)
	first := p.streams[0].letters[0]
	lasting := now-(first.due-first.lifetime) > delayedQueue && now >= p.stranded.until
	if wait := max(p.rtt, now-p.waitingSince) * time.Duration(letters) / time.Duration(room); lasting && now < p.queuedUntil && wait > delayedQueue {
		return congestedPath(path, wait)
	}
	// One burst, or a few large letters, fill any slow link for a while. That is no sign of overload.
	modest, patience := letters < modestLetters && bytes < modestBytes, congestedQueue
	if modest {
		patience = modestPatience
	}
	stuck := b.office.Queued(p.name) > 0 && (p.tries == 0 || p.heldUp) // and not just being sent again to a silent peer
	if stuck && first.pursued() && first.leftAt < now-patience && (!modest || now >= p.stranded.until) {
		return congestedPath(path, 0)
	}
	lately := p.congestedWithin(now, 3*congestionSpan) // a full path may also be silent for a while
	if modest || p.tries > 0 && !lately || p.rtt == 0 {
		return nil
	}
	allowed := clearQueue
	if lately {
		allowed = congestedQueue
	}
	if queue := time.Duration(p.pieces-room) * p.rtt / time.Duration(room); queue > allowed {
		return congestedPath(path, queue-allowed/2)
	}
	return nil
}

// checkCrowd counts an offer, and refuses it if it would wait too long for a turn. A near name is never refused
// for the sake of others, even if its way is congested too: there are few of them, and each waits in line once.
func (b *Box) checkCrowd(now time.Duration, to identity.Name) error {
	c := &b.crowd
	c.offers, c.offeredAt = 1+c.offers*math.Exp(-float64(now-c.offeredAt)/float64(offerMemory)), now
	if !c.pressed || !c.markedWithin(now, pressedFor) || float64(len(c.waiting)) < c.turns() || c.light() && len(c.waiting) < lightWaiting {
		return nil
	}
	p := b.peers[to]
	if b.office.Near(now, to) && (p == nil || p.turn != waitsForTurn || p.letters < shortQueue) || now-c.pressedAt < learnNear {
		return nil
	}
	var wait time.Duration
	for _, other := range c.waiting {
		if now >= other.stranded.until {
			wait += time.Duration(float64(max(c.rtt, time.Second)) / c.turns())
		}
		if wait > longestLine+longestRetry {
			break
		}
	}
	if wait <= longestLine {
		return nil
	}
	return congestedPath("the way out of this part of the network", wait-longestLine)
}

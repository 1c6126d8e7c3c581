package mail

import (
	"math"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// An offer is refused for congestion only if it would wait for long behind others of the same client. Mail that an
// outage has stranded is no sign of overload, and so is left out of that count until it has had time to drain.
const (
	drainStranded = 30 * time.Second
	// On a congested path an offer may expect to wait this long. That rides out the seconds that prices need.
	longestWait = 16 * time.Second
	// A few letters are first refused only at this wait, which still keeps the 30 seconds.
	firstRefusalWait = 22 * time.Second
	// Behind many letters for one name, while the marks keep coming, it is this long.
	floodedWait = 8 * time.Second
	// A few letters are judged only while a relay holds them up, and once the oldest has waited for modestWait.
	// If they have come in every second, steadyFor is enough, unless they wait behind a large body.
	modestWait = 10 * time.Second
	steadyFor  = 6 * time.Second
	outsized   = 8 // times the median
	// A guess at a long wait is poor, and a refusal costs the network nothing. So clients are asked back soon.
	longestRetry = 5 * time.Second
)

// A backlog is what waited for a peer when it was last out of reach.
type backlog struct {
	letters, bytes, pieces int
	until                  time.Duration
}

// A drain measures how fast a queue has lately moved. A window and a round trip can't say that, as both swing widely.
type drain struct {
	count     float64 // fading
	since, at time.Duration
}

const (
	drainMemory = 5 * time.Second
	drainCredit = 4 // what a queue is taken to have moved when it begins
)

func newDrain(now time.Duration) drain { return drain{drainCredit, now, now} }

func fading(age time.Duration) float64 { return math.Exp(-float64(age) / float64(drainMemory)) }

func (d *drain) add(now time.Duration, n int) {
	d.count, d.at = d.count*fading(now-d.at)+float64(n), now
}

// wait is how long that many would take, up to an hour.
func (d *drain) wait(now time.Duration, n int) time.Duration {
	span := float64(drainMemory) * (1 - fading(now-d.since))
	return time.Duration(min(float64(n)*span/(d.count*fading(now-d.at)+1e-9), float64(time.Hour)))
}

// pace is how many moved in a second, up to the last that did.
func (d *drain) pace() float64 {
	return d.count / max(1, drainMemory.Seconds()*(1-fading(d.at-d.since)))
}

// noteStranded is called at a timeout.
func (p *peer) noteStranded(now time.Duration) {
	if (!p.located || p.tries > dataResends) && !p.congestedWithin(now, congestionSpan) {
		p.stranded, p.drain = backlog{p.letters, p.bytes, p.pieces, now + drainStranded}, newDrain(now)
	}
}

func retryAfter(wait, longest time.Duration) time.Duration {
	return min(max(wait.Round(time.Second), time.Second), longest)
}

func congestedPath(cause string, wait time.Duration) *Busy {
	return &Busy{cause + " is congested", retryAfter(wait, longestRetry)}
}

// checkPeer refuses what cannot be expected to move.
func (b *Box) checkPeer(now time.Duration, p *peer, o *Offer) error {
	if p.letters >= maxPeerLetters || p.bytes+o.weight() > maxPeerBytes {
		return &Busy{"too much mail is waiting for " + string(p.name), slowProbe}
	}
	if p.full && p.letters >= fullPeerQueue {
		return &Busy{"the inbox of " + string(p.name) + " is full", probeInterval}
	}
	if o.Urgent {
		return nil
	}
	err := b.checkPath(now, p, o)
	if p.overloaded = err != nil || p.overloaded && (p.letters >= shortQueue || p.bytes >= modestBytes/2); err == nil {
		err = b.checkQuota(now, p, o)
	}
	if err != nil && p.spares(now, o) {
		return nil
	}
	return err
}

// checkPath refuses what would wait too long on a path that is in use.
func (b *Box) checkPath(now time.Duration, p *peer, o *Offer) error {
	var old backlog
	if now < p.stranded.until {
		old = p.stranded
	}
	few := p.letters-old.letters < shortQueue
	if few && (o.small() || p.bytes-old.bytes < modestBytes) {
		return nil
	}
	// One burst, or a few large letters, fill any slow link for a while. That is no sign of overload.
	modest, ahead := false, p.pieces-old.pieces
	if letters := p.letters - old.letters; p.bytes-old.bytes < modestBytes {
		modest, ahead = letters < modestLetters, letters
	}
	path, first := "the path to "+string(p.name), p.streams[0].letters[0]
	// Its pieces wait in this node's queues, and are not just being sent again to a silent peer.
	stuck := b.office.Queued(p.name) > 0 && (p.tries == 0 || p.heldUp) && first.pursued() && first.leftAt < now-congestedQueue
	paused := p.pausedFor(now, ahead)
	wait := max(paused, p.drain.wait(now, ahead))
	switch room := p.capacity(now); {
	case modest && old.until != 0: // what waits is stranded mail, which may be long to look through
	case modest:
		age := now - first.offeredAt()
		lasting := age > modestWait && max(p.rtt, now-p.waitingSince)*time.Duration(p.letters/room) > modestWait
		lasting = now < p.floodedUntil || (lasting || p.steady(now)) && !p.behindLarge()
		slowed := p.markedInARow >= shortQueue || p.resumeAt != 0 && now < p.resumeAt+pauseLife
		slowed = slowed && (age > modestWait || now < p.floodedUntil) || paused > firstRefusalWait
		held := (now < p.queuedUntil || slowed) && lasting || stuck && first.leftAt < now-modestPatience
		allowed := firstRefusalWait
		if now < p.floodedUntil {
			allowed = longestWait
		} else if now < p.swampedUntil && age < longestWait {
			wait = paused
		}
		if held && wait > allowed {
			p.floodedUntil = now + congestionSpan // refusals leave gaps, after which the stream would pass for a burst
			return congestedPath(path, wait-longestWait)
		}
	case stuck || p.limitedWithin(now, 3*congestionSpan): // a full path may also be silent for a while
		allowed := longestWait
		if few {
			allowed = firstRefusalWait
		} else if p.limitedWithin(now, time.Second) {
			allowed = floodedWait
		}
		if wait > allowed {
			return congestedPath(path, wait-allowed)
		}
	case p.tries == 0 && p.rtt != 0 && !few:
		if wait = time.Duration(p.pieces-old.pieces-room) * p.rtt / time.Duration(room); wait > clearQueue {
			return congestedPath(path, wait-clearQueue)
		}
	}
	return nil
}

// steady reports whether the letters that wait are a stream, and not a burst or two. One that has fallen to a
// quarter of its rate is ending.
func (p *peer) steady(now time.Duration) bool {
	since, all, lastSecond := now, 0.0, 0.0
	for _, l := range slices.Backward(p.streams[len(p.streams)-1].letters) {
		if since-l.offeredAt() > time.Second {
			break
		}
		if since, all = l.offeredAt(), all+1; now-since <= time.Second {
			lastSecond++
		}
	}
	return now-since > steadyFor && 4*lastSecond >= all/(now-since).Seconds()
}

// behindLarge reports whether letters that are far larger than the rest make up most of what waits. The wait then
// says nothing of whether the path can keep up.
func (p *peer) behindLarge() bool {
	var counts []int
	for _, l := range p.streams[len(p.streams)-1].letters {
		counts = append(counts, pieceCount(l.size))
	}
	slices.Sort(counts)
	balance := 0
	for _, count := range counts {
		if count >= outsized*counts[(len(counts)-1)/2] {
			balance += count
		} else {
			balance -= count
		}
	}
	return balance > 0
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
	ahead := 0
	for _, other := range c.waiting {
		if now >= other.stranded.until {
			ahead++
		}
	}
	if wait := c.drain.wait(now, ahead); wait > longestWait {
		return congestedPath("the way out of this part of the network", wait-longestWait)
	}
	return nil
}

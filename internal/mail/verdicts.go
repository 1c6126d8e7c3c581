package mail

import (
	"slices"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

func (b *Box) findStream(to identity.Name, boot bootID) *stream {
	if p := b.peers[to]; p != nil {
		if i := slices.IndexFunc(p.streams, func(s *stream) bool { return s.boot == boot }); i >= 0 {
			return p.streams[i]
		}
	}
	return nil
}

func (b *Box) onReceipt(now time.Duration, from identity.Name, c *receipt) {
	s := b.findStream(from, c.stream)
	if s == nil {
		return
	}
	p := s.peer
	// A receipt that was overtaken by a much later one still has true verdicts, but the rest of it is out of date.
	age := c.stamp.age(now)
	fresh := now-age >= p.echoedAt-firstTimeout
	told := s.told(now, c.stamp) // a landing has said all that it says of the path
	if p.heard, p.located = true, true; fresh {
		p.era, p.echoedAt = c.era, max(p.echoedAt, now-age)
	}
	if fresh && !told {
		p.measure(age)
	}
	head := p.head()
	aside := head != nil && slices.Index(p.streams, head.stream) < slices.Index(p.streams, s)
	pieces, moved, again := b.applyVerdicts(now, s, c)
	b.sendChecks(now, s)
	if c.owned && fresh && !aside {
		again = b.followCurrent(s, c.current) || again
		pieces += s.notePartial(c.partial, c.have, told)
		p.full = c.full
	}
	again = s.doubtLandings(now, c.stamp) || again
	if !told || pieces > 0 {
		p.steer(now, pieces, c.congested)
	}
	// A probe that left long after the last piece has found none of them, and no queue that they could be in.
	if pieces > 0 {
		p.flowedAt = now
	} else if fresh && p.flowedAt != 0 && now-age >= p.flowedAt+probeInterval && !p.full && !p.congestedWithin(now, 3*congestionSpan) {
		again, p.flowedAt = true, 0
	}
	if moved = moved || again || pieces > 0; again {
		p.rewind()
	}
	if moved && (!told || pieces > 0) {
		b.steerCrowd(now, p, age, c.congested)
	}
	b.carryOn(now, p, moved)
}

// carryOn follows an answer from the peer, which may show that a letter has moved on.
func (b *Box) carryOn(now time.Duration, p *peer, moved bool) {
	switch {
	case p.full && !moved:
		p.stalled = true
	case p.full:
		p.stalled, p.tries = true, 0
		b.expect(now, p)
	case moved || p.stalled:
		if p.stalled {
			p.rewind()
		}
		p.stalled, p.tries = false, 0
		b.timeouts.stop(p)
	}
	b.dispatch(p)
}

// applyVerdicts settles the letters that a receipt decides. It returns how many pieces arrived, whether any letter
// moved on, and whether what is on its way must be sent again.
func (b *Box) applyVerdicts(now time.Duration, s *stream, c *receipt) (pieces int, moved, again bool) {
	lastBlocked := sync.OnceValue(func() uint64 { return s.lastBlocked(now, c) })
	for _, l := range s.letters {
		if !l.ready || c.owned && !c.fenced && l.number >= max(c.progress.end(), c.held) || b.store.Backlog() >= receiveBacklog {
			break
		}
		if l.decided {
			continue
		}
		asking := l.abandoned
		switch v := c.progress.verdict(l.number); {
		case v == taken && l.doubtsTaken(c):
			return pieces, moved, again // or asking about it would make a promise of those after it
		case v == taken:
			pieces += l.missing()
			b.settle(now, l, delivered)
		case v == forgotten:
			b.giveUp(now, l, unknown)
		case v == undecided && l.number < c.held:
			if b.chooseEra(l); l.era != c.asked || l.era == c.era {
				continue
			}
			b.moveEra(now, l, c.era)
			again = true
		case l.era == c.asked && !c.owned:
			if !b.rename(now, l, c, lastBlocked) {
				continue
			}
			again = true
		case v == refused && l.overrules && !c.overrules.has(l.number): // the promise would not yet hold against an entry that comes back
			if l.abandoned = true; asking {
				continue
			}
		case v == refused && (l.era == c.era || l.era == c.asked || !l.recovered && !l.mayHaveLeft):
			if !b.expire(now, l) {
				continue
			}
		case v == refused:
			// Only a destination that owns the letter's era can say that it never arrived, so ask with that.
			b.chooseEra(l)
			if l.abandoned = true; l.era == c.era || l.era == c.asked && c.owned {
				b.expire(now, l)
			} else if asking {
				continue
			}
		case c.fenced && l.era == c.asked && !l.abandoned:
			b.moveEra(now, l, c.era)
			again = true
		default:
			continue
		}
		if moved = true; l.abandoned {
			s.peer.probedAt = 0
		}
	}
	return pieces, moved, again
}

// doubtsTaken reports whether a receipt that calls the letter taken may be that of a boot whose disk is lost. The next
// boot may have refused the letter under its new name, and would then hide the entry.
func (l *letter) doubtsTaken(c *receipt) bool { return l.renames > 0 && l.era != c.asked }

// rename handles a letter whose era the destination does not own. If no copy left before the destination's present
// boot began, none can be in the history that it lost, and the letter takes the new era. So does one that the clients
// there have not read. Of any other, nobody can tell.
// It then waits for the missing friends for as long as it blocks no other mail. It reports whether the letter moved on.
func (b *Box) rename(now time.Duration, l *letter, c *receipt, lastBlocked func() uint64) bool {
	b.chooseEra(l)
	// The ends were not joined before the destination's boot, so this much of the 30 seconds is surely left.
	last := max(l.due, now-c.uptime) + verdictPatience
	if c.fetching { // it has lost nothing, and will soon know
		last = max(last, now+probeInterval)
	}
	switch {
	case l.renamable(now, c):
		l.overrules = l.overrules || !l.leftWithin(now, c.uptime)
		l.abandoned = l.abandoned || l.passed // the destination may have lost the record of what passed it
		b.moveEra(now, l, c.era)
	case !l.abandoned && c.stamp.age(now) > slowProbe: // the destination may have found its history since
		return false
	case !c.searching || l.outwaited && !c.fetching:
		b.giveUp(now, l, unknown)
	case l.failedAt.n != 0 && l.shown != unconfirmed:
		return false
	case l.shown == unconfirmed && now < last:
		l.outwaited = true
		b.setAside(l, max(last, l.stream.peer.doubtEnds(now, c)))
	case now < l.stream.peer.doubtEnds(now, c), !l.abandoned && lastBlocked() < l.number:
		return false
	default:
		b.giveUp(now, l, unknown)
	}
	return true
}

// renamable reports whether the letter cannot have been read in the history that the destination lacks.
func (l *letter) renamable(now time.Duration, c *receipt) bool {
	return c.era != c.asked && (l.leftWithin(now, c.uptime) || l.unread(now, c))
}

// leftWithin reports whether no copy left longer ago than that, by the destination's clock, which may run at another rate.
func (l *letter) leftWithin(now, span time.Duration) bool {
	return !l.mayHaveLeft || l.leftAt != wire.Never && now-l.leftAt < span-span/50
}

// lastBlocked is the number of the stream's last letter that could arrive although a receipt calls some history missing.
// Those of later streams count as the highest.
func (s *stream) lastBlocked(now time.Duration, c *receipt) uint64 {
	for _, later := range s.peer.streams[slices.Index(s.peer.streams, s)+1:] {
		if slices.ContainsFunc(later.letters, (*letter).pursued) {
			return maxNumber
		}
	}
	for _, l := range slices.Backward(s.letters) {
		if l.pursued() && (l.era != c.asked || l.renamable(now, c)) {
			return l.number
		}
	}
	return 0
}

// giveUp settles a letter that cannot arrive. But nothing fails before its deadline.
func (b *Box) giveUp(now time.Duration, l *letter, f fate) {
	if now >= l.due || l.failedAt.n != 0 {
		b.settle(now, l, f)
	} else {
		b.setAside(l, l.due)
	}
}

// setAside takes a letter out of its stream, so that it blocks nothing. At that time the destination is asked again,
// as it may have found its history.
func (b *Box) setAside(l *letter, until time.Duration) {
	b.deadlines.stop(l)
	l.passed = true
	b.store.Put(l.id.key(noteKeys), l.note.encode())
	waiting := *l
	waiting.stream, waiting.abandoned, waiting.binding, waiting.checkAt = nil, true, false, 0
	b.letters[l.id] = &waiting
	b.deadlines.set(&waiting, until)
	l.decided = true // what is left of it in the stream
	b.awaitShowing(until, func(time.Duration, error) { b.leave(l) })
}

// doubtEnds is how long the friends of a destination that is searching get, at the least. When a cut heals, they come back
// in the same moment as the sender. Later letters wait too, and must still arrive within 30 s of its boot.
func (p *peer) doubtEnds(now time.Duration, c *receipt) time.Duration {
	if p.doubtUntil == 0 || now > p.doubtUntil+time.Minute {
		if p.doubtUntil = now + doubtPatience; c.uptime < fetchPatience+doubtPatience {
			p.doubtUntil = min(p.doubtUntil, now+max(fetchPatience-c.uptime, firstTimeout))
		}
	}
	return p.doubtUntil
}

func (b *Box) moveEra(now time.Duration, l *letter, to era) {
	l.era = to
	l.renames++
	b.writeEra(now, l)
}

// followCurrent deals with a destination that is on another stream, and reports whether anything changed.
// A stream may take over only from an earlier one. If that cannot be proved, its letters might arrive out of order,
// so they are given up.
func (b *Box) followCurrent(s *stream, current bootID) bool {
	if current == s.boot || current == 0 || current == s.replaces {
		return false
	}
	known := s.letters[0].clock.after
	if s.boot == b.self.boot || current != b.self.boot && (current.precedes(s.boot) || slices.Contains(known, current)) {
		s.replaces = current
		return true
	}
	changed := false
	for _, l := range s.letters {
		if l.pursued() {
			l.abandoned, changed, s.peer.probedAt = true, true, 0
		}
	}
	return changed
}

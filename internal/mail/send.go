package mail

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/post"
	"harborline.example/voltmesh/internal/wire"
)

// head returns the first letter that is not decided. Only its stream is worked on, which keeps the order across
// this node's boots.
func (p *peer) head() *letter {
	for _, s := range p.streams {
		if i := slices.IndexFunc(s.letters, func(l *letter) bool { return !l.decided }); i >= 0 {
			return s.letters[i]
		}
	}
	return nil
}

// pump sends what the peer is owed, as far as its window allows.
func (b *Box) pump(now time.Duration, p *peer) {
	if !b.talksTo(p.name) || p.armed() && (p.stalled || !p.located && p.tries > 0) {
		return
	}
	head := p.head()
	if head == nil || !head.ready {
		b.timeouts.stop(p)
		return
	}
	if !b.takeTurn(now, p) {
		return
	}
	// A copy comes back in no order. A letter that left now could pass one that is still on its way, and void it.
	if head.recovered && b.history.Flowing && !b.history.Complete && now < b.bootedAt+longestFetch {
		if !p.armed() {
			b.timeouts.set(p, now+linger)
		}
		return
	}
	if b.locate(now, p) {
		if !p.stalled {
			b.sendPieces(now, head.stream)
		}
		if head = p.head(); head != nil && (p.stalled || head.abandoned && (p.probedAt == 0 || now >= p.probedAt+p.timeout())) {
			b.sendProbe(now, head)
		}
		b.askAside(now, p, head)
	}
	if !p.armed() {
		b.expect(now, p)
	}
}

// chooseEra gives a letter the era that it will name from now on, and reports whether that is new.
func (b *Box) chooseEra(l *letter) bool {
	if l.recovered && !l.judged {
		l.judged, l.mayHaveLeft = true, l.era != 0 || !l.parked || !b.sure(b.history)
	}
	if l.era != 0 {
		return false
	}
	if l.era = allEras; !l.mayHaveLeft {
		l.era = cmp.Or(l.stream.peer.era, allEras)
	}
	return true
}

// bind reports whether a letter may leave. Its era must first be written down, if it is parked or that is hidden.
func (b *Box) bind(now time.Duration, l *letter) bool {
	if b.chooseEra(l) && (l.parked || l.era.hidden()) {
		b.writeEra(now, l)
	}
	return !l.binding
}

// writeEra holds a letter back until no later boot can think that it names another era.
func (b *Box) writeEra(now time.Duration, l *letter) {
	l.binding = true
	b.store.Put(l.id.key(noteKeys), l.note.encode())
	ticket := b.store.Ticket()
	l.boundAt = ticket
	b.awaitFor(now, l.to, func(time.Duration, error) {
		l.binding = l.boundAt != ticket
		b.dispatch(l.stream.peer)
	})
}

func (b *Box) sendPieces(now time.Duration, s *stream) {
	var burst []request
	var after uint64
	room, blocked := s.peer.room(now), false
	for _, l := range s.letters {
		if room <= 0 || !l.ready {
			break
		}
		if !l.pursued() {
			continue
		}
		if blocked = !b.bind(now, l) || blocked; blocked {
			room--
			continue
		}
		count, have := pieceCount(l.size), 0
		if l.number == s.partial {
			have = min(s.have, count-1)
		}
		l.sent = max(l.sent, have)
		if room -= l.sent - have; room > 0 && l.sent < count {
			_, body, err := decodeLetter(l.id, b.store.Get(l.id.key(letterKeys)))
			if err != nil || len(body) != l.size {
				l.abandoned = true // the disk has lost it
				continue
			}
			if !l.mayHaveLeft {
				l.mayHaveLeft, l.leftAt = true, now
			}
			for ; room > 0 && l.sent < count; room, l.sent = room-1, l.sent+1 {
				q := b.request(now, l)
				q.piece = &piece{l.number, after, l.id.n, l.size, l.sent, pieceOf(body, l.sent)}
				burst = append(burst, q)
				b.status.PieceCopies++
				if l.sent >= l.everSent {
					l.everSent = l.sent + 1
					b.status.Pieces++
				}
			}
		}
		after = l.number
	}
	for i := range burst {
		s.peer.flowedAt = now
		burst[i].urgent = i == len(burst)-1
		b.office.Send(now, s.peer.name, post.Body, burst[i].encode())
	}
}

func (b *Box) request(now time.Duration, l *letter) request {
	s := l.stream
	return request{
		stream: s.boot, live: s.boot == b.self.boot, replaces: s.replaces, era: l.era, senderEra: b.published,
		stamp: stampAt(now), settled: s.letters[0].number,
	}
}

// sendProbe asks for a receipt, and for a promise never to take the letters that were given up.
func (b *Box) sendProbe(now time.Duration, head *letter) {
	q := b.probe(now, head)
	head.stream.peer.probedAt = now
	b.office.Send(now, head.to, post.Signal, q.encode())
}

// probe names the era of that letter, and what its stream has given up.
func (b *Box) probe(now time.Duration, head *letter) request {
	s := head.stream
	if head.abandoned {
		b.chooseEra(head)
	}
	q := b.request(now, head)
	q.urgent, q.era = true, cmp.Or(head.era, s.peer.era, allEras)
	from := uint64(1)
	for _, l := range s.letters {
		last := len(q.voids) - 1
		switch {
		case l.pursued():
			from = l.number + 1
		case l.decided:
		case last >= 0 && q.voids[last].from == from:
			q.voids[last].to = l.number + 1
		case len(q.voids) < easyGaps:
			q.voids = append(q.voids, span{from, l.number + 1})
		}
	}
	return q
}

func (b *Box) onReceipt(now time.Duration, from identity.Name, c *receipt) {
	p := b.peers[from]
	if p == nil {
		return
	}
	i := slices.IndexFunc(p.streams, func(s *stream) bool { return s.boot == c.stream })
	if i < 0 {
		return
	}
	s := p.streams[i]
	// A receipt that was overtaken by a much later one still has true verdicts, but the rest of it is out of date.
	age := c.stamp.age(now)
	fresh := now-age >= p.echoedAt-firstTimeout
	if p.heard, p.located = true, true; fresh {
		p.measure(age)
		p.era, p.echoedAt = c.era, max(p.echoedAt, now-age)
	}
	head := p.head()
	aside := head != nil && slices.Index(p.streams, head.stream) < i
	pieces, moved, again := b.applyVerdicts(now, s, c)
	if c.owned && fresh && !aside {
		again = b.followCurrent(s, c.current) || again
		if c.partial != s.partial {
			s.partial, s.have = c.partial, 0
		}
		pieces += max(0, c.have-s.have)
		s.have, p.full = c.have, c.full
	}
	p.steer(now, pieces, c.congested)
	// A probe that left long after the last piece has found none of them, and no queue that they could be in.
	if pieces > 0 {
		p.flowedAt = now
	} else if fresh && p.flowedAt != 0 && now-age >= p.flowedAt+probeInterval && !p.full && !p.congestedWithin(now, 3*congestionSpan) {
		again, p.flowedAt = true, 0
	}
	if moved = moved || again || pieces > 0; again {
		p.rewind()
	}
	if moved {
		b.steerCrowd(now, p, age, c.congested)
	}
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
	for _, l := range s.letters {
		if !l.ready || c.owned && !c.fenced && l.number >= c.progress.end() || b.store.Backlog() >= receiveBacklog {
			break
		}
		if l.decided {
			continue
		}
		asking := l.abandoned
		switch v := c.progress.verdict(l.number); {
		case v == taken:
			pieces += pieceCount(l.size)
			if l.number == s.partial {
				pieces -= min(s.have, pieceCount(l.size))
			}
			b.settle(now, l, delivered)
		case v == forgotten:
			b.settle(now, l, unknown)
		case l.era == c.asked && !c.owned:
			if !b.rename(now, l, c) {
				continue
			}
			again = true
		case v == refused && (l.era == c.era || l.era == c.asked || !l.recovered && !l.mayHaveLeft):
			b.settle(now, l, expired)
		case v == refused:
			// Only a destination that owns the letter's era can say that it never arrived, so ask with that.
			b.chooseEra(l)
			if l.abandoned = true; l.era == c.era || l.era == c.asked && c.owned {
				b.settle(now, l, expired)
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

// rename handles a letter whose era the destination does not own. If no copy left before the destination's present
// boot began, none can be in the history that it lost, and the letter takes the new era. If not, nobody can tell.
// It reports whether the letter moved on.
func (b *Box) rename(now time.Duration, l *letter, c *receipt) bool {
	b.chooseEra(l)
	// The margin covers clocks that run at different rates.
	if c.era == c.asked || l.mayHaveLeft && (l.leftAt == wire.Never || now-l.leftAt >= c.uptime-c.uptime/50) {
		if l.stream.peer.awaitsHistory(now, c) {
			return false
		}
		b.settle(now, l, unknown)
		return true
	}
	b.moveEra(now, l, c.era)
	return true
}

// awaitsHistory reports whether to give the destination's friends a little longer. When a cut heals, they come back
// in the same moment as the sender. Later letters wait too, and must still arrive within 30 s of its boot.
func (p *peer) awaitsHistory(now time.Duration, c *receipt) bool {
	if c.searching && (p.doubtUntil == 0 || now > p.doubtUntil+time.Minute) {
		if p.doubtUntil = now + doubtPatience; c.uptime < fetchPatience+doubtPatience {
			p.doubtUntil = min(p.doubtUntil, now+fetchPatience-c.uptime)
		}
	}
	return c.searching && now < p.doubtUntil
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

package mail

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/post"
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
	if b.awaitsEarlierLetters(now, head) {
		if !p.armed() {
			b.timeouts.set(p, now+linger)
		}
		return
	}
	if b.locate(now, p) {
		if !p.stalled {
			b.sendPieces(now, head.stream)
		}
		if head = p.head(); head != nil && (p.stalled || (head.abandoned || head.landed() && p.tries > 0) && (p.probedAt == 0 || now >= p.probedAt+p.timeout())) {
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
		if l.binding = l.boundAt != ticket; l.abandoned {
			l.stream.peer.probedAt = 0
		}
		b.dispatch(l.stream.peer)
	})
}

func (b *Box) sendPieces(now time.Duration, s *stream) {
	var burst []request
	var after uint64
	room, blocked := s.peer.room(now), false
	urgentLeft, hurried := s.peer.urgent, 0 // letters from here on, and pieces of the burst
	for _, l := range s.letters {
		hurry := urgentLeft > 0
		if l.urgent && !l.gone {
			urgentLeft--
		}
		if room <= 0 || !l.ready {
			break
		}
		if !l.pursued() {
			continue
		}
		// A silent destination may be off. If it comes back blind, it can take only what never left.
		if s.peer.tries > 1 && !l.mayHaveLeft && !l.recovered && l != s.peer.head() {
			break
		}
		if blocked = !b.bind(now, l) || blocked; blocked {
			room--
			continue
		}
		count, have := pieceCount(l.size), 0
		if l.landed() {
			after = l.number
			continue
		}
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
				q.piece = &piece{l.number, after, l.serial(), l.size, l.sent, pieceOf(body, l.sent)}
				if burst = append(burst, q); hurry {
					hurried = len(burst)
				}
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
		burst[i].waiting = i == len(burst)-1
		class := post.Body
		if i < hurried {
			class = post.Urgent
		}
		b.office.Send(now, s.peer.name, class, burst[i].encode())
	}
}

func (b *Box) request(now time.Duration, l *letter) request {
	s := l.stream
	return request{
		stream: s.boot, live: s.boot == b.self.boot, replaces: s.replaces, era: l.era, senderEra: b.published,
		stamp: stampAt(now), settled: s.letters[0].number, overruleFrom: s.overruleFrom(l),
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
	q.waiting, q.era = true, cmp.Or(head.era, s.peer.era, allEras)
	q.named = span{head.number, head.number}
	from := uint64(1)
	for _, l := range s.letters {
		if l.number == q.named.to && l.era == q.era && l.overrules == head.overrules && !l.decided && !l.binding {
			q.named.to++
		}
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

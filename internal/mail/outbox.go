package mail

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

type outbox struct {
	lobby       []earlyOffer
	serial      uint64 // of the last letter of this boot
	letters     map[position]*letter
	letterBytes int
	deadlines   timers[*letter]
	clocks      clocks
	peers       map[identity.Name]*peer
	numberFloor uint64 // the highest number of any peer that was forgotten
	timeouts    timers[*peer]
	dispatched  []*peer
	crowd       crowd
	urgent      relay.Allowance
	hints       map[identity.Name]era // of nodes that have written to this one
}

// A stream is the letters of one boot to one destination, in order.
type stream struct {
	boot     bootID
	peer     *peer
	letters  []*letter
	gone     int    // of those, the ones that are only waiting to be removed
	replaces bootID // the destination's current stream, if it is another
	checking bool   // some of them wait for word of their twins
	partial  uint64 // the letter of which the destination holds some pieces
	have     int
	landings
}

// enqueue takes up a letter.
func (b *Box) enqueue(now time.Duration, l *letter) *peer {
	if b.letters == nil {
		b.letters = map[position]*letter{}
	}
	b.letters[l.id], l.leftAt = l, wire.Never
	l.clock.letters++
	b.count(l, +1)
	switch {
	case l.shown == unconfirmed:
		b.deadlines.set(l, max(now+linger, l.due)+lastWord)
	case l.ready:
		b.deadlines.set(l, l.due)
	}
	p := b.join(l)
	if p.letters == 1 {
		p.drain = newDrain(now)
	}
	return p
}

// join puts a letter in its stream. A peer's streams are oldest first, and this boot's is last.
func (b *Box) join(l *letter) *peer {
	p := b.peer(l.to)
	i := slices.IndexFunc(p.streams, func(s *stream) bool {
		return s.boot == b.self.boot || l.id.boot != b.self.boot && s.boot >= l.id.boot
	})
	if i < 0 {
		i = len(p.streams)
	}
	if i == len(p.streams) || p.streams[i].boot != l.id.boot {
		p.streams = slices.Insert(p.streams, i, &stream{boot: l.id.boot, peer: p})
	}
	s := p.streams[i]
	s.letters, l.stream = slices.Insert(s.letters, s.indexOf(l), l), s
	p.count(l, +1)
	return p
}

// indexOf is where a letter stands in the stream, or would.
func (s *stream) indexOf(l *letter) int {
	i, _ := slices.BinarySearchFunc(s.letters, l.number, func(l *letter, n uint64) int { return cmp.Compare(l.number, n) })
	return i
}

func (p *peer) count(l *letter, sign int) {
	p.bytes += sign * l.weight()
	p.letters += sign
	p.pieces += sign * pieceCount(l.size)
	if l.urgent {
		p.urgent += sign
	}
}

// count adds a letter to the totals, or takes it out.
func (b *Box) count(l *letter, sign int) {
	b.letterBytes += sign * l.weight()
	if l.shown == unconfirmed {
		b.status.Unconfirmed += sign
	} else {
		b.status.Pending += sign
	}
}

// withdraw takes back a letter that the disk refused. It was never written, so no keeper has it either.
func (b *Box) withdraw(l *letter) {
	b.store.Delete(l.id.key(letterKeys))
	b.forgetRepeat(l.id, l.tag)
	if l.entry != 0 {
		b.takeBack(l)
	}
	l.decided = true
	b.remove(l)
}

// remove drops a decided letter from memory.
func (b *Box) remove(l *letter) {
	delete(b.letters, l.id)
	b.count(l, -1)
	b.release(l.clock)
	if l.stream != nil {
		b.leave(l)
	}
	if len(b.letters) == 0 {
		b.letters, b.deadlines = nil, nil
	}
}

// leave takes a decided letter out of its stream.
func (b *Box) leave(l *letter) {
	s, p := l.stream, l.stream.peer
	p.count(l, -1)
	l.gone = true
	for s.gone++; len(s.letters) > 0 && s.letters[0].gone; s.gone-- {
		s.letters[0], s.letters = nil, s.letters[1:]
	}
	if 2*s.gone > len(s.letters) {
		s.letters, s.gone = slices.DeleteFunc(s.letters, func(l *letter) bool { return l.gone }), 0
	}
	if len(s.letters) == 0 {
		p.streams = slices.DeleteFunc(p.streams, func(other *stream) bool { return other == s })
	}
	if len(p.streams) == 0 {
		b.rest(p)
	}
}

// runOutbox handles deadlines and timeouts, and sends what may be sent.
func (b *Box) runOutbox(now time.Duration) (next time.Duration) {
	b.runDeadlines(now)
	for b.timeouts.next() <= now {
		b.onTimeout(now, b.timeouts.pop())
	}
	next = b.runCrowd(now)
	for _, p := range b.dispatched {
		p.dispatched = false
		b.pump(now, p)
	}
	b.dispatched = nil
	next = min(next, b.timeouts.next(), b.watchClocks(now))
	if at := b.deadlines.next(); at > now { // if not, the store will wake us when the backlog shrinks
		next = min(next, at)
	}
	return next
}

func (b *Box) runDeadlines(now time.Duration) {
	for b.deadlines.next() <= now && b.store.Backlog() < deadlineBacklog {
		b.age(now, b.deadlines.pop())
	}
}

// age takes a letter's next step toward its deadline, and past it.
func (b *Box) age(now time.Duration, l *letter) {
	aside := l.stream == nil
	if aside {
		b.join(l)
	}
	p := l.stream.peer
	switch {
	case aside && l.failedAt.n != 0:
		b.office.Unanswered(now, p.name) // it may have moved meanwhile, and little time is left
		b.deadlines.set(l, now+lastWord)
		p.probedAt = 0
		b.dispatch(p)
	case now < l.due:
		// It is slow enough that a crash may find it here, so write down where it went, or that it is waiting.
		if l.era == 0 && p.era != 0 && !p.era.hidden() && p.tries == 0 && p.located {
			l.era = p.era
		}
		l.parked = l.parked || l.era == 0
		b.store.Put(l.id.key(noteKeys), l.note.encode())
		b.deadlines.set(l, l.due)
	case l.failedAt.n != 0:
		b.settle(now, l, unknown) // nothing has been heard for a month
	case !l.abandoned && !l.recovered && !b.mayHaveTwin(l) && !l.mayHaveLeft && !l.dropped && (l.lifetime <= shortLife || b.store.Friendless()):
		// It never left, but an old disk could still send it. So it expires here only once a keeper that a
		// majority would find knows of this, and only if a boot that cannot ask the keepers would find its deadline passed.
		l.dropped, l.abandoned = true, true
		b.store.Put(l.id.key(noteKeys), l.note.encode())
		b.deadlines.set(l, now+outcomePatience/2)
		b.await(now, &b.kept, func(now time.Duration, _ error) {
			if !l.decided && (b.store.Trace().Known || b.store.Friendless()) {
				b.settle(now, l, expired)
			}
		})
		b.dispatch(p)
	default:
		b.fail(now, l)
		b.deadlines.set(l, now+lastWord)
		p.probedAt = 0
		b.dispatch(p)
	}
}

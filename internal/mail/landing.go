package mail

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/post"
	"harborline.example/voltmesh/internal/wire"
)

// A landing runs ahead of a receipt that must wait for the keepers, and says which pieces need not be sent again.
// So a sender's window follows the path and not the keepers. It is no verdict: a crash can undo all that it says.
type landing struct {
	stream    bootID
	congested bool
	stamp     stamp
	next      uint64 // the letters before it have landed
	partial   uint64
	have      int
	share     int           // pieces
	pause     time.Duration // between pieces, at the usual round trip
}

func (g landing) encode() []byte {
	b := g.stream.append(appendFlags(append(make([]byte, 0, 24), kindLanding), g.congested))
	b = binary.AppendUvarint(binary.BigEndian.AppendUint16(b, uint16(g.stamp)), g.next)
	b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, g.partial), uint64(g.have)), uint64(g.share))
	return appendMillis(b, g.pause)
}

func decodeLanding(b []byte) (g landing, err error) {
	r := wire.NewReader(b)
	if r.Byte() != kindLanding {
		r.Fail()
	}
	readFlags(r, &g.congested)
	g.stream, g.stamp, g.next, g.partial, g.have = readBoot(r), stamp(r.Uint16()), readNumber(r), readNumber(r), r.Int(maxPieces)
	g.share, g.pause = r.Int(maxHeld), readMillis(r)
	return g, r.Close()
}

// sendLanding sends one for a receipt that is about to wait, if the wait looks long or would hold up the rest of
// a letter. If the keepers are far behind, senders have to wait for them.
func (b *Box) sendLanding(now time.Duration, to identity.Name, c *receipt) {
	backlog, pause := b.store.Backlog(), b.askedPause(now)
	slow := backlog >= landingBacklog || b.keepingFor(now) >= slowKeeping
	midway := c.have > 0 && b.store.Kept() < b.store.Ticket()
	if (pause > 0 || (slow || midway) && backlog < offerBacklog) && to != b.name && c.owned && !c.fenced && !c.full && c.current == c.stream {
		g := landing{c.stream, c.congested, c.stamp, c.progress.next, c.partial, c.have, b.share(now), pause}
		if backlog >= offerBacklog { // it only asks for the pause
			g.next, g.partial, g.have = 0, 0, 0
		}
		b.office.Send(now, to, post.Signal, g.encode())
	}
}

// landings is what a stream has been told by them. Times are when the answered requests left.
type landings struct {
	landedTo uint64
	landedAt time.Duration // for the landing that last raised that
	share    int           // in the newest
	toldAt   time.Duration // for the newest; 0 if there was none
}

// sentAt is when a request with that stamp left. Equal stamps give equal times.
func (s stamp) sentAt(now time.Duration) time.Duration { return now.Truncate(stampStep) - s.age(now) }

// told reports whether a landing has answered that request or a later one.
func (s *landings) told(now time.Duration, at stamp) bool {
	return s.toldAt != 0 && at.sentAt(now) <= s.toldAt
}

func (l *letter) landed() bool { return l.number < l.stream.landedTo }

// missing counts the pieces that are not known to have arrived.
func (l *letter) missing() int {
	switch count := pieceCount(l.size); {
	case l.landed():
		return 0
	case l.number == l.stream.partial:
		return max(0, count-l.stream.have)
	default:
		return count
	}
}

func (b *Box) onLanding(now time.Duration, from identity.Name, g landing) {
	s := b.findStream(from, g.stream)
	if s == nil {
		return
	}
	p, age, at := s.peer, g.stamp.age(now), g.stamp.sentAt(now)
	if head := p.head(); head == nil || head.stream != s || at < max(s.toldAt, p.echoedAt-firstTimeout) {
		return
	}
	if p.asked, p.askedAt = g.pause, now; g.next == 0 {
		return
	}
	pieces, next := 0, s.landedTo
	for _, l := range s.letters {
		if l.number >= g.next || !l.ready {
			break
		}
		if l.pursued() && !l.landed() {
			pieces, next, s.landedAt = pieces+max(1, l.missing()), l.number+1, at
		}
	}
	s.landedTo = next
	pieces += s.notePartial(g.partial, g.have, at == s.toldAt)
	s.toldAt, s.share, p.heard = at, g.share, true
	p.measure(age)
	if p.steer(now, pieces, g.congested); pieces > 0 {
		p.flowedAt = now
		b.steerCrowd(now, p, age, g.congested)
	}
	b.carryOn(now, p, pieces > 0)
}

// notePartial takes word of the letter that is arriving, and returns how many of its pieces are news. Word that may
// have been overtaken can only move it on.
func (s *stream) notePartial(number uint64, have int, overtaken bool) (pieces int) {
	if overtaken && (number < s.partial || number == s.partial && have < s.have) {
		return 0
	}
	if number != s.partial {
		s.partial, s.have = number, 0
	}
	pieces, s.have = max(0, have-s.have), have
	return pieces
}

// doubtLandings follows a receipt. One for a later request decides all that has landed, unless the destination has
// lost it. It reports whether letters must be sent again.
func (s *stream) doubtLandings(now time.Duration, at stamp) (again bool) {
	if s.landedTo == 0 || at.sentAt(now) <= s.landedAt {
		return false
	}
	for _, l := range s.letters {
		if !l.landed() {
			break
		}
		if l.pursued() {
			l.sent, again = max(l.sent, 1), true // so that rewind does not stop here
		}
	}
	s.landedTo = 0
	return again
}

// awaitVerdicts handles a timeout at which all that was sent has landed, and reports whether this is one.
func (b *Box) awaitVerdicts(now time.Duration, p *peer) bool {
	head := p.head()
	if head == nil || !head.landed() || !p.heard {
		return false
	}
	letters := head.stream.letters
	if i := slices.IndexFunc(letters, func(l *letter) bool { return l.pursued() && !l.landed() }); i >= 0 && letters[i].sent > pieceCount(letters[i].size)-letters[i].missing() {
		return false
	}
	if at := p.waitingSince + landedPatience; now < at {
		b.timeouts.set(p, at)
		return true
	}
	p.heard = false
	b.sendProbe(now, head)
	b.expect(now, p)
	return true
}

// keepingFor is how long the oldest receipt has waited for the keepers.
func (b *Box) keepingFor(now time.Duration) time.Duration {
	if len(b.kept) == 0 {
		return 0
	}
	return now - b.kept[0].since
}

// share is how many pieces each sender may have waiting for the keepers. Equal shares make equal rates. It shrinks
// as the backlog grows and ages, which keeps small mail from waiting long behind it. Slow disks age it too,
// but a smaller share would not shorten that wait, and would only carry less in each sync.
func (b *Box) share(now time.Duration) int {
	free := time.Duration(max(0, offerBacklog-b.store.Backlog()) / pieceSize)
	half := max(halfShareWait, halfShareSyncs*b.store.SyncTime())
	return int(free * half / (half + b.keepingFor(now)))
}

// throttle is the part of the window that the destination's keepers leave open. It closes over the second half of the
// share. The first letter does not count, or one that is larger than the share would stop the next.
func (p *peer) throttle() float64 {
	head := p.head()
	if head == nil || !head.landed() {
		return 1
	}
	waiting := 0
	for _, l := range head.stream.letters {
		if !l.landed() {
			break
		}
		if l != head && l.pursued() {
			waiting += pieceCount(l.size)
		}
	}
	return min(1, max(0, 2*(1-float64(waiting)/float64(1+head.stream.share))))
}

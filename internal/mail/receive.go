package mail

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/post"
)

// An arrival holds the pieces from one sender that cannot enter the inbox yet. Its timer discards them.
type arrival struct {
	timer
	from     identity.Name
	stream   bootID
	messages []*partial // by number
	reserved int        // pieces

	newest   stamp // of its pieces
	newestAt time.Duration
}

type partial struct {
	piece     // the first that came, without its data
	pieces    [][]byte
	have      int // from the first, with none missing
	hops      int
	era       era  // that its last piece named
	overrules bool // likewise
}

// A reply is a receipt that is owed. Requests that come together share one.
type reply struct {
	replyKey
	live      bool
	settled   uint64
	overrules span
	stamp     stamp
	congested bool
	noRoom    bool
	receipt   *receipt // once it is ripe
}

type replyKey struct {
	to     identity.Name
	stream bootID
	asked  era
	ripe   bool // what it says is kept. The keepers confirm many at once, and the last says all that the others do.
}

func (b *Box) onRequest(now time.Duration, d post.Datagram, q *request) {
	if b.store.Failing() || b.unsent+len(b.replies) >= maxReplies {
		return // no receipt could be sent; the sender will ask again
	}
	r := reply{replyKey: replyKey{to: d.From, stream: q.stream, asked: q.era}, live: q.live, settled: q.settled, overrules: q.overrules(), stamp: q.stamp, congested: d.Congested}
	answer := true
	b.expectRename(now, d.Hops, q.era)
	if src := b.source(d.From); b.ownsFor(d.From, q.era) {
		if in := src.admit(q, b.self.boot); in != nil {
			in.prune(q.settled)
			b.hearSender(now, d.From, q, &src)
			for _, void := range q.voids {
				in.refuse(void)
			}
			if q.piece != nil && b.takes(d.From, q.era) && src.current == q.stream && in.verdict(q.piece.number) == undecided {
				answer, r.noRoom = b.hold(now, d, q, in.next)
				if a := b.arrivals[d.From]; a != nil {
					r.stamp = a.echo(now, q.stamp)
				}
			}
			answer = b.drain(now, d.From, &src) || answer
			r.settled = in.noteSettled(q)
			b.putSource(d.From, &src)
		}
	}
	if answer || q.waiting || d.Congested {
		b.owe(r)
	}
}

// hold puts a piece with the others of its message. It reports whether the sender should hear at once.
//
// A message reserves room for all its pieces with its first, so that any that has begun can finish. Half the room is
// only for messages that are next in their streams.
func (b *Box) hold(now time.Duration, d post.Datagram, q *request, next uint64) (answer, noRoom bool) {
	pc, a := q.piece, b.arrivals[d.From]
	if a != nil && a.stream != q.stream {
		b.discard(a)
		a = nil
	}
	if a == nil {
		a = &arrival{from: d.From, stream: q.stream}
	}
	i, found := slices.BinarySearchFunc(a.messages, pc.number, func(m *partial, n uint64) int { return cmp.Compare(m.number, n) })
	if !found {
		count, room, share := pieceCount(pc.size), maxHeld/2, maxPeerHeld-maxPieces
		isNext := pc.after < next
		if isNext {
			if room, share = maxHeld, maxPeerHeld; count == 1 {
				room = maxHeldSmall
			}
			b.dropHeld(a, func(m *partial) bool { return m.number < pc.number && m.number > pc.after })
			i, _ = slices.BinarySearchFunc(a.messages, pc.number, func(m *partial, n uint64) int { return cmp.Compare(m.number, n) })
		}
		if b.inboxFull() || b.heldPieces+count > room || a.reserved+count > share {
			return true, isNext
		}
		a.messages = slices.Insert(a.messages, i, &partial{piece: *pc, pieces: make([][]byte, count)})
		a.reserved += count
		b.heldPieces += count
	}
	m := a.messages[i]
	if m.size != pc.size || m.serial != pc.serial {
		b.status.BadDatagrams++
		return false, false
	}
	had := m.have
	m.era, m.overrules = q.era, q.overrules().has(pc.number)
	m.pieces[pc.index], m.data, m.after, m.hops = pc.data, nil, min(m.after, pc.after), max(m.hops, d.Hops)
	for m.have < len(m.pieces) && m.pieces[m.have] != nil {
		m.have++
	}
	if b.arrivals == nil {
		b.arrivals = map[identity.Name]*arrival{}
	}
	b.arrivals[d.From] = a
	if !a.armed() || m.have > had {
		b.stale.set(a, now+heldPatience)
	}
	return m.after < next && m.have > had && (m.have > had+1 || m.have%piecesPerAck == 0), false
}

// drain moves the messages that are whole and next in order to the inbox. It reports whether there were any.
func (b *Box) drain(now time.Duration, from identity.Name, src *source) (took bool) {
	a := b.arrivals[from]
	if a == nil {
		return false
	}
	in := src.find(a.stream)
	if in == nil || src.current != a.stream {
		b.discard(a)
		return false
	}
	for _, m := range a.messages {
		if b.inboxFull() || b.store.Backlog() >= receiveBacklog {
			break
		}
		if m.have < len(m.pieces) || m.after >= in.next || in.verdict(m.number) != undecided || !b.takes(from, m.era) {
			continue
		}
		e := entry{from: from, id: position{a.stream, m.serial}, number: m.number, hops: m.hops, body: slices.Concat(m.pieces...)}
		if m.serial == 0 {
			e.body = e.body[copy(e.tag[:], e.body):]
		}
		if twin, held := b.findTwin(from, e.tag, e.place()); !held && in.take(m.number) {
			in.noteTaken(b.self.boot, m.number, b.eraFor(from), m.overrules)
			if took = true; !twin {
				b.deliver(now, e)
			}
		}
	}
	if b.dropHeld(a, func(m *partial) bool { return in.verdict(m.number) != undecided }); len(a.messages) == 0 {
		b.discard(a)
	}
	return took
}

func (b *Box) dropHeld(a *arrival, drop func(*partial) bool) {
	a.messages = slices.DeleteFunc(a.messages, func(m *partial) bool {
		if !drop(m) {
			return false
		}
		a.reserved -= len(m.pieces)
		b.heldPieces -= len(m.pieces)
		return true
	})
}

func (b *Box) discard(a *arrival) {
	b.heldPieces -= a.reserved
	b.stale.stop(a)
	delete(b.arrivals, a.from)
}

func (b *Box) owe(r reply) {
	if i, ok := b.replyIndex[r.replyKey]; ok {
		r.congested, r.noRoom = r.congested || b.replies[i].congested, r.noRoom || b.replies[i].noRoom
		b.replies[i] = r
		return
	}
	if b.replyIndex == nil {
		b.replyIndex = map[replyKey]int{}
	}
	b.replyIndex[r.replyKey] = len(b.replies)
	b.replies = append(b.replies, r)
}

// queueReplies writes the receipts that are owed, to be sent when what they say is kept.
// It reports whether there were any.
func (b *Box) queueReplies(now time.Duration) bool {
	replies := b.replies
	b.replies, b.replyIndex = nil, nil
	for _, r := range replies {
		if r.ripe {
			b.sendReceipt(now, r.to, r.receipt)
			continue
		}
		c := b.receipt(r)
		b.sendLanding(now, r.to, c)
		b.unsent++
		b.awaitFor(now, r.to, func(now time.Duration, _ error) {
			b.leaveOutHeld(r, c)
			b.durable = append(b.durable, waiter{ticket: b.releasedAt, run: func(time.Duration, error) { b.ripen(r, c) }})
			b.resume(now, r)
		})
	}
	return len(replies) > 0
}

func (b *Box) ripen(r reply, c *receipt) {
	b.unsent--
	r.ripe, r.receipt = true, c
	b.owe(r)
}

func (b *Box) sendReceipt(now time.Duration, to identity.Name, c *receipt) {
	if !c.owned {
		c.uptime = now - b.bootedAt // as it leaves, since the sender counts back from its arrival
	}
	b.office.Send(now, to, post.Signal, c.encode())
}

// resume takes the messages that only a backlog of writes held up.
func (b *Box) resume(now time.Duration, r reply) {
	if a := b.arrivals[r.to]; a == nil || a.stream != r.stream || b.store.Failing() {
		return
	}
	if src := b.source(r.to); b.drain(now, r.to, &src) {
		b.putSource(r.to, &src)
		b.owe(r)
	}
}

// receipt says where a stream stands, and writes down what it promises.
func (b *Box) receipt(r reply) *receipt {
	src := b.source(r.to)
	c := &receipt{
		stream: r.stream, current: src.current, asked: r.asked, owned: b.ownsFor(r.to, r.asked), era: b.eraFor(r.to), stamp: r.stamp, overrules: r.overrules,
		full: r.noRoom || b.inboxFull(), congested: r.congested || b.store.Backlog() >= offerBacklog,
	}
	c.searching = !c.owned && (!b.history.Final || !b.word.given && r.to != b.name)
	c.fetching = c.searching && b.history.Flowing
	c.fenced = c.owned && c.era != c.asked && !b.takes(r.to, r.asked)
	if !c.owned {
		b.passOnWord(r.to, c)
	}
	in := src.find(r.stream)
	if in == nil {
		if !r.live && r.stream <= src.forgot {
			c.progress = progress{floor: maxNumber, next: maxNumber}
		}
		return c
	}
	if c.progress = in.brief(); c.owned && b.noteRefusals(in, r) {
		if b.history.Final {
			in.trimRefusals()
		}
		b.putSource(r.to, &src)
	}
	if a := b.arrivals[r.to]; a != nil && a.stream == r.stream {
		for _, m := range a.messages {
			if m.after < in.next && b.takes(r.to, m.era) {
				c.partial, c.have = m.number, m.have
			}
		}
	}
	return c
}

// echo returns the stamp to answer a piece with. The piece that fills a hole is an old one, and with its own stamp the
// answer would pass for one that was overtaken. A sender that restarts has a new clock, so no stamp is held for long.
func (a *arrival) echo(now time.Duration, s stamp) stamp {
	if lead := time.Duration(a.newest-s) * stampStep; a.newestAt == 0 || lead > congestedQueue || now > a.newestAt+congestedQueue {
		a.newest, a.newestAt = s, now
	}
	return a.newest
}

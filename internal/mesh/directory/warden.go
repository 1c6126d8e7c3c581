package directory

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// This is the warden's part, and that of the books which read its page. See ward.go.

const (
	// mostCharges is far more than the stubs that one district has.
	mostCharges = 64
	// Records that no book has had take one part in so many of a stub's link, unless somebody asks for them.
	wardRecordShare = 12
	wardRecordBytes = 250
)

// A charge is what one landmark of a stub has told its warden.
type charge struct {
	number uint64
	wards  map[wire.ID]listing
	held   []line        // of the last message, which may come a moment before the landmark's field
	owed   bool          // an answer to that
	seenAt time.Duration // when that field was last regional here
}

func (r *roll) hearWards(now time.Duration, m message) bool {
	var lines []line
	in := wire.NewReader(m.body)
	for in.Len() > 0 {
		lines = append(lines, readLine(in))
	}
	if in.Err() != nil || m.number == 0 {
		return false
	}
	c := r.charges[m.subject]
	switch {
	case r.wardCount()+len(lines) > mostWards || c == nil && len(r.charges) >= mostCharges: // the stub then does without a warden
		return true
	case m.number == 1:
		if c = (&charge{wards: map[wire.ID]listing{}}); r.charges == nil {
			r.charges = map[wire.ID]*charge{}
		}
		r.charges[m.subject] = c
	case c == nil || m.number != c.number && m.number != c.number+1:
		r.answerWards(now, m.subject, 0)
		return true
	}
	c.number, c.held, c.owed, c.seenAt = m.number, lines, true, now
	r.takeWards(now)
	return true
}

func (r *roll) answerWards(now time.Duration, landmark wire.ID, number uint64) {
	r.send(now, relay.Address{ID: landmark}, message{verb: verbWarded, subject: r.relay.Landmark, number: number})
}

func (r *roll) wardCount() (count int) {
	for _, c := range r.charges {
		count += len(c.wards)
	}
	return count
}

// takeWards lists them once their landmark's field is here, since nothing could be forwarded before.
func (r *roll) takeWards(now time.Duration) {
	for _, landmark := range slices.Sorted(maps.Keys(r.charges)) {
		if c := r.charges[landmark]; c.owed && r.relay.Fields.IsRegional(landmark) {
			r.answerWards(now, landmark, c.number)
			for _, l := range c.held {
				r.takeWard(now, c, l)
			}
			c.held, c.owed = nil, false
		}
	}
}

func (r *roll) takeWard(now time.Duration, c *charge, l line) {
	id, m := l.id(), r.members[l.id()]
	if !l.listing().present() {
		if delete(c.wards, id); m.ward && r.guardianOf(id) == 0 {
			m.moved, m.missing = relay.Anchors{}, !r.serves(id)
			r.list(now, m, lineOf(id, r.listingFor(id, !m.missing)))
		}
	} else if len(r.members) < mostOnRoll {
		c.wards[id] = l.listing()
		r.list(now, r.asWard(now, id, m), l|pressing)
		if r.group.has(id) {
			r.wantRecord(id)
		}
	}
}

// guardianOf is the lowest landmark that has made a node this one's ward, and whose field is regional here. It may be 0.
func (r *roll) guardianOf(id wire.ID) (guardian wire.ID) {
	for landmark, c := range r.charges {
		if c.wards[id] != 0 && (guardian == 0 || landmark < guardian) && r.relay.Fields.IsRegional(landmark) {
			guardian = landmark
		}
	}
	return guardian
}

func (r *roll) asWard(now time.Duration, id wire.ID, m member) member {
	m.wasWard, m.missing, m.moved, m.expires = true, false, relay.Anchors{r.guardianOf(id)}, max(m.expires, now+formerLife)
	return m
}

// reviewCharges forgets each whose landmark has been gone for as long as a page is kept, or is now heard everywhere.
func (r *roll) reviewCharges(now time.Duration) {
	maps.DeleteFunc(r.charges, func(landmark wire.ID, c *charge) bool {
		if r.relay.Fields.IsRegional(landmark) {
			c.seenAt = now
		}
		return r.inReach(landmark) || now >= c.seenAt+pageMemory
	})
}

// recallCharges tells each stub nearby, once, that this landmark has begun a term, and so has lost any wards that it had.
func (r *roll) recallCharges(now time.Duration) {
	if r.unheard == nil || now >= r.openedAt+formerLife {
		return
	}
	for landmark := range r.relay.Fields.Regional() {
		if r.unheard[landmark] == 0 && r.charges[landmark] == nil {
			r.unheard[landmark] = 1
			r.answerWards(now, landmark, 0)
		}
	}
}

// wantRecord is for a node whose record some book lacks. If it is a ward, nobody outside may have had that yet.
func (r *roll) wantRecord(id wire.ID) {
	if r.lacksWard(id) && !slices.Contains(r.wanted, id) {
		r.wanted = append(r.wanted, id)
	}
}

func (r *roll) lacksWard(id wire.ID) bool {
	m := r.members[id]
	return m.ward && m.listed.stamp() != stampOf(r.records[id])
}

// fetchWanted seeks one after another, but none across a link that has a backlog. It returns when to go on.
func (r *roll) fetchWanted(now time.Duration) time.Duration {
	if r.wanted = slices.DeleteFunc(r.wanted, func(id wire.ID) bool { return !r.lacksWard(id) }); len(r.wanted) == 0 {
		return wire.Never
	}
	if id := r.wanted[0]; now >= r.wantedAt {
		guardian := r.guardianOf(id)
		if r.relay.Fields.Limit(guardian).Load == 0 {
			r.clerk.seekWard(now, id)
		}
		r.wanted, r.wantedAt = append(r.wanted[1:], id), now+max(time.Second, r.airtime(guardian, wardRecordBytes*wardRecordShare))
	}
	return r.wantedAt
}

// relist has the books fetch a ward's record that has just come.
func (r *roll) relist(now time.Duration, id wire.ID) {
	if m := r.members[id]; m.ward {
		l := lineOf(id, m.listed)
		m.listed = 0
		r.list(now, m, l)
	}
}

// seekWard asks a ward for its record, unless it has just done so.
func (c *clerk) seekWard(now time.Duration, id wire.ID) {
	guardian := c.roll.guardianOf(id)
	if s, known := c.sought[id]; guardian != 0 && now >= s.nextAt && (known || len(c.sought) < mostAskers) {
		c.send(now, relay.Address{ID: id, Anchors: relay.Anchors{guardian}}, message{verb: verbSeek, subject: id})
		c.sought[id] = s.again(now + gatePatience + c.slowness(now))
	}
}

// wardMark is the line before a ward's. It strikes the node off, which no other pressing line does, so older books need not know it.
func wardMark(id wire.ID) line { return lineOf(id, 0) | pressing }

func (m mention) isWard() bool {
	return m.listing.present() && m.number > 0 && m.lines[m.number-1] == wardMark(m.lines[m.number].id())
}

// A ward's pointer is written twice.
func (ps pointers) hasWard(id wire.ID) bool {
	return bytes.Contains(ps, bytes.Repeat(pointerTo(id), 2))
}

func (ps *pointers) addWard(id wire.ID) {
	if ps.len()+2 <= mostPointers && !ps.hasWard(id) {
		*ps = append(*ps, bytes.Repeat(pointerTo(id), 2)...)
	}
}

// addressIn puts a warden first, since the anchors of before the cut list their members for a while longer.
// An asker in doubt now and then gets the others alone, in case it is the warden that is wrong.
func (b *book) addressIn(mentions []mention, doubt bool) (anchors relay.Anchors) {
	var warden, inner wire.ID
	others := anchors[:0]
	for _, m := range mentions {
		switch {
		case m.isWard() && warden == 0:
			warden = m.landmark
		case b.relay.Fields.IsInner(m.landmark):
			inner = m.landmark
			fallthrough
		default:
			others = append(others, m.landmark)
		}
	}
	switch {
	case warden == 0 || doubt && len(others) > 0 && b.random.IntN(4) == 0:
		return anchors
	case inner != 0:
		return relay.ByExit(warden, inner)
	}
	return relay.ByExit(warden, anchors[0])
}

// listedElsewhere is the address of a node by the other pages alone: its warden's, or else its anchors'.
func (b *book) listedElsewhere(id wire.ID, asWard bool) (anchors relay.Anchors) {
	list := anchors[:0]
	for _, p := range b.pages {
		if p.landmark == b.relay.Landmark || !b.inReach(p.landmark) {
			continue
		}
		listed, ward := p.pointers.has(id), p.pointers.hasWard(id)
		if b.group.has(id) {
			l, number, _ := p.latest(id)
			listed, ward = l.present(), mention{p, number, l}.isWard()
		}
		switch {
		case ward && asWard:
			return relay.ByExit(p.landmark, 0)
		case listed && !ward && !asWard && len(list) < len(anchors):
			list = append(list, p.landmark)
		}
	}
	return anchors
}

// byExit is for the address of a node in a stub, which far nodes could not reach by its own anchors.
func (v *view) byExit(anchors relay.Anchors) relay.Anchors {
	list := anchors.List()
	own := slices.IndexFunc(list, v.inReach)
	if !v.world.Regional || v.world.Warden == 0 || own < 0 || slices.ContainsFunc(list, v.across) {
		return anchors
	}
	return relay.ByExit(v.world.Warden, list[own])
}

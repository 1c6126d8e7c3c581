package mail

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	keeper "harborline.example/voltmesh/internal/oldkeeper"
	"harborline.example/voltmesh/internal/post"
	"harborline.example/voltmesh/internal/wire"
)

// A node that lacks some of its history may accept a repeated offer anew. The two letters are twins: they have one tag,
// and so one id. The destination remembers the tags that it has shown, and counts a twin as taken without showing it.
// A letter that may have a twin is not called expired before the destination has said that it has not had the tag.

// tags is the destination's memory of them.
type tags struct {
	tagCount     int
	tagsPrunedAt keeper.Ticket
}

func shownKey(from identity.Name, t tag) string { return shownKeys + string(t[:]) + string(from) }

func (b *Box) loadTags() {
	for range b.store.Scan(shownOrderKeys, "") {
		b.tagCount++
	}
}

// rememberTag notes an entry that clients may see. Its letter's place in its stream tells it from a twin.
func (b *Box) rememberTag(at position, from identity.Name, t tag, place position) {
	if !t.keyed() {
		return
	}
	if _, known := b.shownPlace(from, t); !known {
		key := shownKey(from, t)
		if b.store.Put(key, place.append(nil)); from == b.name && b.live(at.boot) {
			b.markUnseen(key, place)
		}
		if b.store.Get(at.key(shownOrderKeys)) == nil {
			b.tagCount++
		}
		b.store.Put(at.key(shownOrderKeys), []byte(key))
	}
}

// shownPlace returns the letter that was shown with that tag. An entry from a lost disk may have been overruled since.
func (b *Box) shownPlace(from identity.Name, t tag) (place position, known bool) {
	value := b.store.Get(shownKey(from, t))
	if value == nil {
		return position{}, false
	}
	place = readPosition(wire.NewReader(value))
	src := b.source(from)
	if in := src.find(place.boot); in != nil {
		return place, in.verdict(place.n) == taken || in.verdict(place.n) == forgotten
	}
	return place, true
}

// findTwin reports whether another letter with that tag has an entry, and whether that is still held.
func (b *Box) findTwin(from identity.Name, t tag, place position) (found, held bool) {
	if !t.keyed() {
		return false, false
	}
	if shown, known := b.shownPlace(from, t); known {
		return shown != place, false
	}
	mail := b.held[from]
	held = mail != nil && slices.ContainsFunc(mail.entries, func(h *heldEntry) bool { return h.tag == t && h.place != place })
	return held, held
}

// pruneTags forgets the oldest, a batch at a time.
func (b *Box) pruneTags() {
	const step = 256
	if b.tagCount < maxShownTags+step || b.tagsPrunedAt > b.store.Durable() {
		return
	}
	var keys []string
	for key, value := range b.store.Scan(shownOrderKeys, "") {
		if keys = append(keys, key, string(value)); len(keys) == 2*step {
			break
		}
	}
	for _, key := range keys {
		b.store.Delete(key)
	}
	b.tagCount, b.tagsPrunedAt = b.tagCount-step, b.store.Ticket()
}

// repeatOf returns this boot's undecided letter with that tag, or nil.
func (b *Box) repeatOf(t tag) *letter {
	if id, same, found := b.findRepeat(t); found && same && id.boot == b.self.boot {
		if l := b.letters[id]; l != nil && !l.decided {
			return l
		}
	}
	return nil
}

// shareDeadline ends a repeat with its first try, which has just been recovered. The first goes ahead of all that was
// offered after it. If only the repeat were left, the message could arrive behind those.
func (b *Box) shareDeadline(now time.Duration, first *letter) {
	twin, due := b.repeatOf(first.tag), first.due
	if first.failedAt.n != 0 {
		due = min(due, now)
	}
	if twin == nil || twin.failedAt.n != 0 || due >= twin.due {
		return
	}
	if twin.due, twin.lifetime = due, twin.lifetime-(twin.due-due); twin.armed() && due < twin.at {
		b.deadlines.set(twin, due)
	}
}

// A check asks which of some refused letters have twins that arrived. Its answer is the same, less any that is not clear yet.
type check struct {
	answer  bool
	letters []checked
}

type checked struct {
	id      position
	tag     tag
	arrived bool
}

func (c check) encode() []byte {
	b := binary.AppendUvarint(wire.AppendBool([]byte{kindCheck}, c.answer), uint64(len(c.letters)))
	for _, l := range c.letters {
		b = wire.AppendBool(l.tag.append(l.id.append(b)), l.arrived)
	}
	return b
}

func decodeCheck(b []byte) (c check, err error) {
	r := wire.NewReader(b)
	if r.Byte() != kindCheck {
		r.Fail()
	}
	c.answer = r.Bool()
	for range r.Int(maxChecked) {
		c.letters = append(c.letters, checked{readPosition(r), readTag(r), r.Bool()})
	}
	return c, r.Close()
}

// mayHaveTwin reports whether a letter could be a repeat of one that this node did not know of.
func (b *Box) mayHaveTwin(l *letter) bool {
	return l.tag.keyed() && (l.doubtful || b.self.lost || l.recovered && len(b.self.blind) > 0)
}

// expire settles a letter that the destination has refused, and reports whether it did. It may first need a check.
func (b *Box) expire(now time.Duration, l *letter) bool {
	if b.mayHaveTwin(l) {
		l.abandoned, l.checkAt, l.stream.checking = true, max(l.checkAt, 1), true
		return false
	}
	b.giveUp(now, l, expired)
	return true
}

// sendChecks asks after the twins of a stream's refused letters, a window at a time.
func (b *Box) sendChecks(now time.Duration, s *stream) {
	if !s.checking {
		return
	}
	var due []checked
	open := 0
	for _, l := range s.letters {
		if open == firstWindow*maxChecked {
			break
		}
		if l.checkAt == 0 || l.decided {
			continue
		}
		if open++; now >= l.checkAt {
			due, l.checkAt = append(due, checked{id: l.id, tag: l.tag}), now+s.peer.timeout()/2
		}
	}
	s.checking = open > 0
	for letters := range slices.Chunk(due, maxChecked) {
		b.office.Send(now, s.peer.name, post.Signal, check{letters: letters}.encode())
	}
}

func (b *Box) onCheck(now time.Duration, from identity.Name, c check) {
	if c.answer {
		b.onChecked(now, from, c.letters)
		return
	}
	answer := check{answer: true}
	// A letter to this node has its entry from the start, so a friend that has yet to answer may bring a twin's.
	for _, l := range c.letters {
		own := b.letters[l.id]
		unclear := from == b.name && !b.history.Final && (b.history.Behind || own != nil && own.unvouched)
		if found, held := b.findTwin(from, l.tag, position{}); !held && (found || !unclear) {
			answer.letters = append(answer.letters, checked{l.id, l.tag, found})
		}
	}
	b.office.Send(now, from, post.Signal, answer.encode())
}

func (b *Box) onChecked(now time.Duration, from identity.Name, answers []checked) {
	var s *stream
	for _, a := range answers {
		if l := b.letters[a.id]; l != nil && l.to == from && l.checkAt != 0 && !l.decided && b.store.Backlog() < receiveBacklog {
			if a.arrived {
				b.settle(now, l, delivered)
			} else {
				b.giveUp(now, l, expired)
			}
			s = l.stream
		}
	}
	if s != nil {
		s.peer.probedAt = 0
		b.sendChecks(now, s)
		b.carryOn(now, s.peer, true)
	}
}

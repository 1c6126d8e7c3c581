package mail

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// takeAtOnce puts a node's letter to itself in the inbox in the batch that accepts it, unless earlier ones still wait.
// No other node can witness such a letter, so a copy that had it without its entry could deliver it again.
func (b *Box) takeAtOnce(now time.Duration, l *letter, body []byte) {
	s := l.stream
	src := b.source(b.name)
	in := src.admit(&request{stream: s.boot, live: true, replaces: src.current}, b.self.boot)
	if before := len(s.letters) - 2; in == nil || len(s.peer.streams) > 1 || before >= 0 && s.letters[before].number >= in.next || b.inboxFull() {
		return
	}
	e := entry{b.name, position{s.boot, l.serial()}, l.tag, l.number, 0, body}
	twin, _ := b.findTwin(b.name, l.tag, e.place())
	if !in.take(l.number) {
		return
	}
	in.noteTaken(b.self.boot, l.number, b.plain, false)
	b.putSource(b.name, &src)
	if l.era, l.mayHaveLeft = b.plain, true; !twin {
		b.deliver(now, e)
		l.entry = b.fromSelf.last
	}
}

// takeBack removes the entry of a letter that the disk refused.
func (b *Box) takeBack(l *letter) {
	b.dropEntry(position{b.self.boot.twin(), l.entry}.key(inboxKeys))
	b.acknowledge(mark{b.self.boot.twin(), []span{only(l.entry)}}) // a hole would hold up a blind boot's cursors
	b.store.Delete(shownKey(b.name, l.tag))
	b.status.Received--
}

// markUnseen marks the tag of a letter to this node until its entry can be read. The tag is needed from the start, in case
// a late friend brings a twin.
func (b *Box) markUnseen(key string, place position) {
	b.store.Put(key, wire.AppendBool(place.append(nil), true))
	b.await(0, &b.safe, func(time.Duration, error) {
		if b.store.Get(key) != nil {
			b.store.Put(key, place.append(nil))
		}
	})
}

// forgetUnseen is for a damaged disk, where such a tag may be all that is left. Entries bring theirs back.
func (b *Box) forgetUnseen() {
	for key, value := range b.store.Scan(shownKeys, "") {
		r := wire.NewReader(value)
		if readPosition(r); r.Bool() {
			b.store.Delete(key)
		}
	}
}

// shownToSelf reports whether a letter to this node with that tag has an entry. Damage may have left nothing else of it.
func (b *Box) shownToSelf(t tag) bool {
	_, shown := b.shownPlace(b.name, t)
	return shown
}

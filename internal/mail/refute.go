package mail

import (
	"reflect"
	"slices"

	keeper "harborline.example/voltmesh/internal/oldkeeper"
)

// A refutation lets clients show that a history which the friends call complete is not.
type refutation struct {
	readers  []cursor  // of the inbox, as brought before the box opened
	recalled *recalled // nil unless the disk was damaged; it goes once the box has begun to open, and every friend has answered
	refuted  bool      // a reader has read mail that the history lacks
}

// recalled is the mail as friends' copies knew it. A damaged disk's own word that an entry was freed proves nothing,
// as the record that it was taken is gone.
type recalled struct {
	letters, entries map[position]bool
	freed            map[bootID][]span
}

// hearReader notes an inbox cursor.
func (b *Box) hearReader(c cursor) {
	heard := func(r cursor) bool { return reflect.DeepEqual(r, c) }
	if b.phase == catchingUp && len(b.readers) < maxTestimonies && !slices.ContainsFunc(b.readers, heard) {
		b.readers = append(b.readers, c)
	}
}

// judgeHistory is the store's history, which is not complete if a client has read mail that it lacks. Keepers cannot
// show that if they were rolled back too. A client's acknowledgement would hide it, so only a new copy reopens the question.
func (b *Box) judgeHistory() keeper.History {
	h := b.store.History()
	if h.Complete && !b.history.Complete && !b.history.Final && (b.phase == catchingUp || !b.refuted || h.Fetches != b.history.Fetches) {
		b.refuted = slices.ContainsFunc(b.readers, b.lacksRead)
	}
	if h.Complete = h.Complete && !b.refuted; h.Final {
		b.readers = nil
	}
	if h.Final && b.phase != catchingUp {
		b.recalled = nil
	}
	return h
}

// lacksRead reports whether the last entry that a cursor read in some boot is neither here nor freed.
func (b *Box) lacksRead(c cursor) bool {
	return !b.store.Covers(c.testimony.mark) && slices.ContainsFunc(c.marks, func(m mark) bool {
		if len(m.passed) == 0 || m.boot == b.past.boot.twin() { // mail to the node itself needs no keeper
			return false
		}
		last := position{m.boot, m.passed[len(m.passed)-1].to - 1}
		known := covers(b.acked[m.boot], last.n)
		if r := b.recalled; r != nil {
			known = r.entries[last] || covers(r.freed[m.boot], last.n)
		}
		return !known && b.store.Get(last.key(inboxKeys)) == nil
	})
}

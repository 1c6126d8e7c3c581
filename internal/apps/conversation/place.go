package conversation

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/state"
	"harborline.example/voltmesh/internal/wire"
)

// The page frees little, so after a lost disk no acknowledgement shows what it has read. It therefore stores its place: a
// cursor before which every message has been opened. A half-open node lets in the senders whose earlier mail lies before
// that, and the page goes on from there in the old log.

// placePause is the pace at which a half-open node's book looks for a later place, and shows the inbox its cursor.
const placePause = 2 * time.Second

// firstUnread returns the batch of the oldest message in the inbox that no page has shown, or nil.
func (b *Book) firstUnread() (first *batch) {
	for _, l := range b.entries {
		if l.status == unread && (first == nil || l.batch.before(first)) {
			first = l.batch
		}
	}
	return first
}

// savePlace follows new read marks, and shares their commit.
func (b *Book) savePlace(now time.Duration) {
	place := b.listed
	if first := b.firstUnread(); first != nil {
		place = first.after
	}
	if row, _, _ := b.shelf.tables.Get(b.setting(placeRow)); place != "" && place != string(row.Value) {
		b.shelf.write(now, state.Change{Put: []state.Put{{Key: b.setting(placeRow), Value: []byte(place)}}}) // an older one is true too
	}
}

// placeBeforeLoss is "" unless the node is half open.
func (b *Book) placeBeforeLoss() string {
	row, _ := b.shelf.tables.BeforeLoss(b.setting(placeRow))
	return string(row.Value)
}

// marksBeforeLoss grows with each read mark and erasure that a half-open node gets back.
func (b *Book) marksBeforeLoss() int {
	return b.shelf.tables.HeardOld(b.tray, state.ReadMarks) + b.shelf.tables.HeardOld(b.tray, state.Lines)
}

// followLoss is a half-open node's work. Its senders must not wait until somebody opens the page.
func (b *Book) followLoss(now time.Duration) {
	if !b.shelf.node.HalfOpen() {
		return
	}
	if latest, err := b.shelf.Book(now, b.tray); err == nil && latest == b {
		b.scan(now)                                                    // the next one goes on
		b.held = b.held || b.shelf.node.Tray(b.tray).KnowsItsReaders() // so what they have had makes room for the past
		b.wakeAt(now + placePause)
	}
}

// followRenewals gives each person of a half-open node her book, whose place lets her senders in. It returns when it is next due.
func (s *Shelf) followRenewals(now time.Duration) time.Duration {
	if !s.node.HalfOpen() {
		return wire.Never
	}
	if now >= s.peopleAt {
		people, _ := s.node.People().All(now) // a disk that cannot be read has the node start again
		for _, p := range people {
			s.book(p.Tray)
		}
		s.peopleAt = now + placePause
	}
	return s.peopleAt
}

// keepOnLoan gives a page that somebody reads in a tray on loan a start of her own, which follows her to her tray. The one
// in hand may be an earlier holder's.
func (b *Book) keepOnLoan(now time.Duration) {
	if !b.kept || !b.shelf.node.Tray(b.tray).OnLoan() || b.isSet(keptRow) {
		return
	}
	if old, _ := b.shelf.tables.BeforeLoss(b.setting(keptRow)); old.At.Term < b.shelf.tables.LackedBeforeLoss() { // see lostCopies
		b.noteGap(now)
	}
	b.shelf.write(now, state.Change{Put: []state.Put{{Key: b.setting(keptRow)}}}) // the next read tries again
}

// keepShown takes messages that the inbox has dropped since later mail has passed them. Those that a page has shown get rows.
func (b *Book) keepShown(now time.Duration, dropped []mail.Message) {
	for i := range dropped {
		if l, e := b.lineOf(&dropped[i]); b.kept && b.markedAs(l) == shown && b.lines[l.digest] == nil {
			l.status, b.sorted = shown, false
			if b.add(l); b.store(now, l, asLocal, encodeText(&e), nil) != nil {
				b.remove(l)
				b.noteGap(now)
			}
		}
	}
}

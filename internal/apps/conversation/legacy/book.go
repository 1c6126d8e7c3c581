package legacy

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/conversation"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
)

// sources name a book's two files in the tables.
var sources = [2]string{"data", "stand-in"}

// A book is what earlier releases have left of one tray's conversations. It keeps no texts in memory.
type book struct {
	erasures *erasures
	files    [2]*file // the second is the stand-in
	missed   [2]func(offset int, l *line) bool
	notes    []noted
	shown    map[hash]bool
	later    []laterEntry  // what is said of the sent messages; in order once the files have been read
	sayings  []saying      // each once
	erased   map[hash]bool // the received lines that an erasure has missed, as far as they have been gone through
}

// A noted is a note of a line.
type noted struct {
	key   mail.NoteKey
	with  string
	sent  bool
	turn  [2]uint64
	tick  int64
	stale bool // it has no line, or an erased one
}

// A laterEntry is an entry in little memory, as a small board can have 100,000.
type laterEntry struct {
	of     hash // its id
	at     uint32
	saying uint32
}

// A saying is what such an entry says.
type saying struct {
	kind         client.EntryKind
	state        client.State
	reason       client.Reason
	noSuchPerson bool
}

func newBook(e *erasures) *book {
	return &book{erasures: e, shown: map[hash]bool{}, erased: map[hash]bool{}}
}

// see takes any line in the first pass.
func (b *book) see(l *line) {
	for _, id := range l.ShownIDs {
		b.shown[hashOf(l.With, id)] = true
	}
	switch said := (saying{l.Kind, l.State, l.Reason, l.NoSuchPerson}); {
	case l.Kind == client.EntryReceived && l.Shown:
		b.shown[l.key()] = true
	case l.Kind == client.EntryOutcome, l.Kind == client.EntryCancel, l.Kind == client.EntryAgain:
		if !slices.Contains(b.sayings, said) {
			b.sayings = append(b.sayings, said)
		}
		b.later = append(b.later, laterEntry{hashOf("", l.ID), uint32(max(0, l.At.Unix())), uint32(slices.Index(b.sayings, said))})
	}
}

func (b *book) seeNote(key mail.NoteKey, l *line) {
	b.see(l)
	b.notes = append(b.notes, noted{key, l.With, l.Kind == client.EntrySent, l.Turn, l.tick(), l.damaged || l.isMessage() && b.erasures.has(l)})
}

// readFiles makes the first pass through them.
func (b *book) readFiles(dirs [2]string, termOf func(run uint64) (mark.Term, bool)) (err error) {
	for i, dir := range dirs {
		if b.files[i], err = openFile(dir, b.erasures); err != nil {
			return err
		}
	}
	err = errors.Join(b.files[0].survey(b.erasures, b.see), b.files[1].survey(b.erasures, b.see))
	sorts.Stable(b.later, func(x, y laterEntry) int { return cmp.Compare(x.of, y.of) })
	for i, f := range b.files {
		if b.missed[i] = func(int, *line) bool { return false }; b.hidOneFile() {
			b.missed[i] = b.erasures.missed(f, b.files[1-i], termOf)
		} else {
			f.copies = nil
		}
	}
	return err
}

// hidOneFile reports whether an erasure may have missed lines. See [erasures.missed].
func (b *book) hidOneFile() bool { return b.files[1].size > 0 && !b.files[1].byV06 }

// isErased is for a line of a file. An erasure in the stand-in could not name the lines that only the absent disk had, and left word.
func (b *book) isErased(file, offset int, l *line) bool {
	standIn, isReceived := b.files[1], l.Kind == client.EntryReceived
	if b.erasures.has(l) {
		return true
	} else if isReceived && !b.shown[l.key()] {
		return false
	}
	owed := file == 0 && (standIn.owed[everyone] || standIn.owed[nameHash(l.With)]) && !(isReceived && standIn.received[l.key()])
	return owed || b.missed[file](offset, l)
}

// keeps reports whether a line of a file is a message that is not erased. It notes a received one that is.
func (b *book) keeps(file, offset int, l *line) bool {
	if !l.isMessage() || !b.isErased(file, offset, l) {
		return l.isMessage()
	} else if l.Kind == client.EntryReceived {
		b.erased[l.key()] = true
	}
	return false
}

// mayCut reports whether no line's erasure depends on earlier lines of the first file.
func (b *book) mayCut() bool { return !b.hidOneFile() && len(b.files[1].owed) == 0 }

// kept is false if the conversations were never started, or were stopped, perhaps while the data disk was away.
func (b *book) kept() bool {
	return b.files[1].exists || b.files[0].exists && !b.files[1].owed[everyone]
}

// hides reports whether a message of the inbox was erased or dropped. One that is not in the file is so if the cursor has passed it.
func (b *book) hides(l *line, passed bool) bool {
	key, f := l.key(), b.files[0]
	return b.erasures.has(l) || b.erased[key] || !f.received[key] && !b.files[1].received[key] && (passed && !f.lost[key] || f.removed[key])
}

// entryOf returns a message as the page showed it, and what was said of it later.
func (b *book) entryOf(l *line) (e client.Entry, later []client.Entry) {
	e = l.Entry
	if e.Unread = l.Kind == client.EntryReceived && !b.shown[l.key()]; l.Kind == client.EntrySent {
		id := hashOf("", l.ID)
		i, _ := slices.BinarySearchFunc(b.later, id, func(x laterEntry, id hash) int { return cmp.Compare(x.of, id) })
		for ; i < len(b.later) && b.later[i].of == id; i++ {
			said := b.sayings[b.later[i].saying]
			later = append(later, client.Entry{Kind: said.kind, At: time.Unix(int64(b.later[i].at), 0), State: said.state, Reason: said.reason, NoSuchPerson: said.noSuchPerson})
		}
	}
	return e, later
}

// An order gives rising turns to the lines of one source. Lines that have no place in the log go by their times, so that two sources merge.
type order struct{ last conversation.Turn }

func (o *order) next(l *line) conversation.Turn {
	own := conversation.Turn{Term: l.Turn[0], Place: l.Turn[1]}
	if own.Term == 0 {
		own.Place = uint64(max(0, l.tick()))
	}
	if o.last.Rank++; own.Compare(o.last) > 0 {
		o.last = own
	}
	return o.last
}

// sortedNotes returns those of messages: the ones with turns, and then the others, each in their order.
func (b *book) sortedNotes() (lists [2][]noted) {
	for _, n := range b.notes {
		if i := 0; n.with != "" && !n.stale {
			if n.turn == [2]uint64{} {
				i = 1
			}
			lists[i] = append(lists[i], n)
		}
	}
	rank := func(n noted) int64 {
		if n.sent {
			return n.tick
		}
		return 0
	}
	for _, list := range lists {
		sorts.Stable(list, func(m, n noted) int {
			return cmp.Or(slices.Compare(m.turn[:], n.turn[:]), cmp.Compare(rank(m), rank(n)))
		})
	}
	return lists
}

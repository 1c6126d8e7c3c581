// Package readers shares one inbox among named readers. Each has a durable cursor, and a message is freed once all have
// acknowledged it.
//
// It is a client of mail, and has no state of its own. Each reader is a note beside the mail, so its cursor has the same
// copies, and comes back with the inbox after a lost disk. Like the node, it has no clock or I/O.
package readers

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mailbox"
	"harborline.example/voltmesh/internal/node"
)

const (
	// Most is how many named readers a node may have.
	Most = 32
	// MostOfAPerson is how many each person may have besides.
	MostOfAPerson = 2
	// Default stands for all clients that give no name. It is a reader beside named ones once it has acknowledged anything.
	Default identity.Name = "default"
	// A reader is stuck once a message has waited for it this long.
	StuckAfter = time.Hour
)

// Errors that a client can cause.
var (
	ErrNoSuchReader = errors.New("no reader has this name")
	ErrNoRoom       = errors.New("the reader cannot be added")
)

// Readers are those of one tray. A method that takes done calls it exactly once, when its change has its copies.
type Readers struct {
	box    *node.Node
	tray   mailbox.Tray
	prefix string // of the names in their notes
	most   int
}

// Of returns the readers of a node's own mail. It costs nothing, so it may be called for each use.
func Of(n *node.Node) Readers { return OfTray(n, mail.OwnTray) }

// OfTray is like Of, for a person's mail too.
func OfTray(n *node.Node, tray mail.Tray) Readers {
	if tray.Personal() {
		return Readers{n, n.Tray(tray), fmt.Sprintf("%x/", tray), MostOfAPerson}
	}
	return Readers{n, n.Tray(tray), "", Most}
}

// Add makes a reader, unless there is one of that name. It begins at the oldest message that is not freed.
func (r Readers) Add(now time.Duration, name identity.Name, done func(error)) {
	all, err := r.load(now)
	if err != nil || name == Default || all.find(name) != nil {
		done(err)
		return
	}
	added, err := r.add(&all, name)
	if err != nil {
		done(err)
		return
	}
	notes := []mail.Note{r.note(*added)}
	if len(all) == 1 && (r.prefix != "" || r.box.HasFreed() && !r.onlyOthersFreed(now)) { // a person or some program was there first, and must miss nothing
		notes = append(notes, r.note(reader{name: Default}))
	}
	r.box.ChangeNotes(now, nil, notes, done)
}

// Inbox lists what a reader has not acknowledged, after a cursor if it gives one.
func (r Readers) Inbox(now time.Duration, name identity.Name, after string, limit int) ([]mail.Message, string, error) {
	all, err := r.load(now)
	if err != nil {
		return nil, "", r.refuse(now, after, err)
	}
	if own := all.find(name); own != nil {
		r.free(now, all, func(error) {}) // a lost disk may have taken that, and left the cursors
		after, err = r.tray.Join(now, own.cursor, after)
	} else if name != Default {
		err = ErrNoSuchReader
	}
	if err != nil {
		return nil, "", err
	}
	return r.tray.Inbox(now, after, limit)
}

// Ack moves a reader on to a cursor, and never back.
func (r Readers) Ack(now time.Duration, name identity.Name, cursor string, done func(error)) {
	all, err := r.load(now)
	if err != nil {
		done(r.refuse(now, cursor, err))
		return
	}
	if len(all) == 0 && name == Default {
		r.ackAlone(now, cursor, done)
		return
	}
	own := all.find(name)
	switch {
	case own != nil:
	case name == Default:
		own, err = r.add(&all, name)
	default:
		err = ErrNoSuchReader
	}
	if err == nil {
		cursor, err = r.tray.Join(now, own.cursor, cursor)
	}
	if err != nil {
		done(err)
		return
	}
	var moved []mail.Note
	if own.cursor != cursor {
		own.cursor = cursor
		moved = append(moved, r.note(*own))
	}
	r.change(now, all, nil, moved, done)
}

// othersFirst is a note that says that all mail that was freed was of other trays than the node's own. No reader has its name.
var othersFirst = Readers{prefix: "/"}.note(reader{})

func (r Readers) onlyOthersFreed(now time.Duration) bool {
	notes, _ := r.box.PinnedNotes(now, othersFirst.Key)
	return len(notes) > 0
}

// ackAlone is Ack for a tray with no named reader.
func (r Readers) ackAlone(now time.Duration, cursor string, done func(error)) {
	switch own := r.prefix == ""; {
	case own && r.onlyOthersFreed(now):
		both := mail.AfterBoth(done)
		r.box.ChangeNotes(now, []mail.NoteKey{othersFirst.Key}, nil, both)
		r.box.Ack(now, cursor, both)
	case own:
		r.box.Ack(now, cursor, done)
	case r.box.HasFreed():
		r.free(now, list{{cursor: cursor}}, done)
	default:
		r.change(now, list{{cursor: cursor}}, nil, []mail.Note{othersFirst}, done)
	}
}

// refuse still shows the mailbox a client's cursor, which may be the only sign of an old disk that comes before it opens.
func (r Readers) refuse(now time.Duration, cursor string, err error) error {
	_, closed := r.tray.Join(now, "", cursor)
	return cmp.Or(closed, err)
}

// Remove forgets a reader, and frees what waited for it alone. With no reader left, the mail stays.
func (r Readers) Remove(now time.Duration, name identity.Name, done func(error)) {
	all, err := r.load(now)
	if all.find(name) == nil {
		done(cmp.Or(err, ErrNoSuchReader))
		return
	}
	r.change(now, slices.DeleteFunc(all, func(one reader) bool { return one.name == name }), []mail.NoteKey{r.keyOf(name)}, nil, done)
}

// change writes notes, and then frees what they allow. One sync and one round of copies serve both.
func (r Readers) change(now time.Duration, all list, drop []mail.NoteKey, add []mail.Note, done func(error)) {
	both := mail.AfterBoth(done)
	r.box.ChangeNotes(now, drop, add, both)
	r.free(now, all, both)
}

func (r Readers) free(now time.Duration, all list, done func(error)) {
	if len(all) == 0 {
		done(nil)
	} else if entries, err := r.tray.Passed(now, all.cursors()); err != nil {
		done(err)
	} else {
		r.box.Free(now, entries, done)
	}
}

// A State says how far a reader is behind.
type State struct {
	Name identity.Name
	mail.Backlog
}

// Stuck reports whether mail has waited for the reader for long.
func (s State) Stuck() bool { return s.Waited >= StuckAfter }

// States describes all readers, by name.
func (r Readers) States(now time.Duration) (states []State, _ error) {
	all, err := r.load(now)
	for _, one := range all {
		backlog, err := r.tray.Backlog(now, one.cursor)
		if err != nil {
			return nil, err
		}
		states = append(states, State{one.name, backlog})
	}
	slices.SortFunc(states, func(a, b State) int { return strings.Compare(string(a.Name), string(b.Name)) })
	return states, err
}

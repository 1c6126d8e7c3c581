package conversation

import (
	"errors"
	"testing"

	"harborline.example/voltmesh/internal/mail"
)

func TestWhatWaitsForRoomIsNotCovered(t *testing.T) {
	for name, do := range map[string]func(*Book) error{
		"an erasure":     (*Book).Erase,
		"a sent message": func(b *Book) error { return say(b, "hello") },
		"mail that a program took": func(b *Book) error {
			b.mailbox.(refusing).inbox = nil
			b.shelf.Acknowledged(mail.OwnTray)
			return nil
		},
		"emptied mail": func(b *Book) error { _, err := b.readCursor(); return err },
	} {
		b, f := newBook(t)
		check(t, b.Begin())
		looksAt(t, b, "", "read")
		catchUp(t, b)
		before := b.shelf.Covered()
		b.mailbox = refusing{f, mail.ErrDiskFull}
		check(t, do(b))
		atOnce := b.shelf.Covered()
		b.stepNotes()
		waiting, restarted := b.shelf.Covered(), b.reopen().shelf.Covered()
		b.mailbox = f
		b.stepNotes()
		if b.stepNotes(); !before || atOnce || waiting || restarted || !b.shelf.Covered() {
			t.Errorf("%s: before %v, with no room %v, %v and %v, with room %v", name, before, atOnce, waiting, restarted, b.shelf.Covered())
		}
	}
}

func TestHistoryPastItsShareLeavesTheRestCovered(t *testing.T) {
	b, f := newBook(t)
	err := b.Begin()
	looksAt(t, b, "", "read")
	b.mailbox = refusing{f, mail.ErrNotesSpent}
	_, failure := b.readCursor()
	check(t, errors.Join(err, failure))
	b.stepNotes()
	if b.stepNotes(); !b.shelf.Covered() {
		t.Error("it would never be covered")
	}
}

// refusing takes no new note.
type refusing struct {
	*fake
	refusal error
}

func (r refusing) ChangeNotes(drop []mail.NoteKey, add []mail.Note) error {
	if err := r.fake.ChangeNotes(drop, nil); err != nil || len(add) == 0 {
		return err
	}
	return r.refusal
}

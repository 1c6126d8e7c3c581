package conversation

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"harborline.example/voltmesh/internal/mail"
)

// A person's page leaves her read mail in the inbox until that needs the room, and is mostly closed by then. So it lets the
// node acknowledge in its place. A mark of reading is no such leave, since a program may still want the mail.

const leaveFileName = "conversations.free-later"

func (f file) leave() string { return filepath.Join(filepath.Dir(string(f)), leaveFileName) }

func (f file) hasLeave() bool {
	_, err := os.Stat(f.leave())
	return err == nil
}

// ErrNotPersonal refuses that leave for the node's own inbox.
var ErrNotPersonal = errors.New("only a person's mail can be freed later")

// FreeLater gives that leave, for good.
func (b *Book) FreeLater() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.personal {
		return ErrNotPersonal
	} else if b.abandoned || b.freesLater.Load() {
		return nil
	}
	err := file(b.file.leave()).create()
	b.freesLater.Store(err == nil)
	return diskError(err)
}

// Freeable returns the books that have that leave, and may have read mail in the inbox.
func (s *Shelf) Freeable() map[mail.Tray]*Book {
	s.mu.Lock()
	defer s.mu.Unlock()
	books := map[mail.Tray]*Book{}
	for tray, slot := range s.slots {
		if b := slot.book; b != nil && b.freesLater.Load() && b.marks.Load() > 0 {
			books[tray] = b
		}
	}
	return books
}

// FreeRead frees what PrepareFreeing returns. It gives up if the disk hangs, like [Call].
func (b *Book) FreeRead(ctx context.Context, ack func(cursor string) error, release func(before string, entries map[mail.Entry]bool) error) error {
	marks := b.marks.Load()
	shown, err := Call(b, func() (Shown, error) { return b.PrepareFreeing(ctx) })
	if err == nil && shown.Cursor != "" {
		err = ack(shown.Cursor)
	}
	if err == nil && len(shown.Others) > 0 {
		err = release(shown.End, shown.Others)
	}
	if err == nil && len(shown.Others) == 0 { // another reader may still need those
		b.marks.CompareAndSwap(marks, 0)
	}
	return err
}

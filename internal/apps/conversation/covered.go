package conversation

import (
	"errors"

	"harborline.example/voltmesh/internal/mail"
)

// Covered reports whether the mailbox has every note that the open books owe it.
func (s *Shelf) Covered() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, slot := range s.slots {
		if slot.book != nil && !slot.covered {
			return false
		}
	}
	return true
}

// Acknowledged says that some of a tray's mail may have left the inbox. What a page has shown then needs a note. It never waits.
func (s *Shelf) Acknowledged(tray mail.Tray) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slot := s.slots[tray]; slot != nil && slot.book != nil && slot.book.readInInbox.Load() && !slot.book.acknowledged.Swap(true) {
		slot.covered = false
		slot.book.grew()
	}
}

// noteRefusal takes the answer to a change of notes. It does not wait for those that may never be taken.
func (b *Book) noteRefusal(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spent = errors.Is(err, mail.ErrNotesSpent) || errors.Is(err, mail.ErrNoSuchPerson); err != nil {
		b.allNoted = b.spent
	}
}

func (b *Book) covered() bool {
	return b.abandoned || b.late.read && len(b.late.notes) == 0 && (!b.kept || b.allNoted && !b.acknowledged.Load() || b.unreadable != nil)
}

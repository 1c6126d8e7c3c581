package conversation

import (
	"errors"
	"syscall"

	"harborline.example/voltmesh/internal/mail"
)

// A hold says whether the inbox must keep mail for a book, and behind which cursor.
type hold struct {
	holds  bool
	cursor string
}

// hold lets go on a full disk, where only freeing mail makes room. The node's own book also lets go when it is full or
// cannot be written, so that a page that nobody opens stops no program.
func (b *Book) hold() hold {
	switch {
	case !b.kept && !b.standIn.due, errors.Is(b.trouble, syscall.ENOSPC):
		return hold{}
	case !b.personal && (b.full() || b.trouble != nil || b.unreadable != nil):
		return hold{}
	case !b.synced || len(b.lost) > 0:
		return hold{holds: true}
	}
	return hold{true, b.copied()}
}

// Holds reports whether a tray's mail is kept for its book, and behind which cursor. It never waits. A book that has not been
// read holds all, and calls [Mailbox.Review] once it knows better.
func (s *Shelf) Holds(tray mail.Tray, hers Mailbox) (cursor string, holds bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.erased[tray] || tray == mail.PorterTray || s.slots[tray] == nil && !s.unlisted {
		return "", false
	}
	slot := s.take(tray, hers)
	return slot.cursor, slot.holds
}

// letGo has the mailbox free what waited only for the book, if the hold is no longer the one that it was told of.
func (b *Book) letGo(told *hold) error {
	b.mu.Lock()
	if b.settled(); !b.synced {
		b.trouble = errUnsettled
	} else if b.trouble == errUnsettled {
		b.trouble = nil
	}
	now, synced := b.hold(), b.synced
	b.mu.Unlock()
	if now != *told {
		if err := b.mailbox.Review(); err != nil {
			return err
		}
		*told = now
	}
	if !synced {
		return errUnsettled
	}
	return nil
}

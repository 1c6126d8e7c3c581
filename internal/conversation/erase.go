package conversation

import (
	"cmp"
	"errors"
	"fmt"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/folder"
	"harborline.example/voltmesh/internal/mail"
)

// erasedFileName holds the cursor up to which the inbox had been copied when the conversations were last erased.
const erasedFileName = "conversations.erased"

// Erase removes the conversations, and stops keeping them. It leaves the mailbox as it is, and copies none of them again.
func (b *Book) Erase() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	err := b.file.remove() // first, since it makes room on a full disk
	if err == nil {
		b.erasedTo = cmp.Or(b.inbox, b.erasedTo)
		b.reset(false)
	}
	if err == nil && b.erasedTo != "" {
		err = folder.Save(b.erasedFile, b.erasedTo)
	}
	if err != nil {
		return fmt.Errorf("%w: %v", mail.ErrDiskFull, err)
	}
	return nil
}

// Remove cancels what is pending in one conversation, and erases all of it but the unread messages.
func (b *Book) Remove(with string) error {
	var pending []string
	b.mu.Lock()
	kept := b.kept
	err := b.file.scan(0, func(l line) bool {
		if reason, open := b.open[l.ID]; open && reason == "" && l.Kind == client.EntrySent && l.With == with {
			pending = append(pending, l.ID)
		}
		return true
	})
	b.mu.Unlock()
	if !kept {
		return nil
	}
	if err != nil {
		return fmt.Errorf("%w: %v", mail.ErrDiskFull, err)
	}
	for _, id := range pending {
		if _, err := b.Cancel(id); err != nil && !errors.Is(err, mail.ErrNoSuchID) {
			return err
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.kept {
		return nil
	}
	sent := map[string]bool{}
	err = b.file.rewrite(0, b.inbox, b.isUnread, func(l line) bool {
		if l.Kind == client.EntrySent && l.With == with {
			sent[l.ID] = true
		}
		return l.With == with || l.With == "" && sent[l.ID]
	})
	if b.load(); err != nil {
		return fmt.Errorf("%w: %v", mail.ErrDiskFull, err)
	}
	return nil
}

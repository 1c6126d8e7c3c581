package conversation

import (
	"slices"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

// noteOldErasures gives notes to the erasures of releases up to 843aa44, which left none. Their only sign is a message
// that the inbox has before the file's cursor, and the file has not.
func (b *Book) noteOldErasures() error {
	b.noting.Lock()
	defer b.noting.Unlock()
	erased, err := b.oldErasures()
	if err != nil || len(erased) == 0 {
		return err
	}
	return b.mailbox.ChangeNotes(nil, notesOf(erasureKeys, erased, messageKey.append))
}

func (b *Book) oldErasures() (erased []messageKey, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.ready(); err != nil || b.copied() == "" || len(b.lost) > 0 {
		return nil, err
	}
	if _, err := b.noteKeys(); err != nil || len(b.erasures.notes) > 0 {
		return nil, err
	}
	whole := true // a gap may stand for messages that nobody erased
	if err := b.file.scan(0, func(l line) bool { whole = l.Kind != client.EntryGap; return whole }); b.kept && err != nil || !whole {
		return nil, err
	}
	erased, err := b.lacking("")
	if err != nil {
		return nil, err
	}
	uncopied, err := b.lacking(b.copied()) // asked second, so that it has all that has just come
	slices.Sort(uncopied)
	return slices.DeleteFunc(erased, func(key messageKey) bool { _, waits := slices.BinarySearch(uncopied, key); return waits }), err
}

// lacking returns the hashes of the inbox's messages after a cursor that are not in the file.
func (b *Book) lacking(cursor string) (hashes []messageKey, err error) {
	for {
		var messages []mail.Message
		if messages, cursor, err = b.mailbox.Inbox(cursor, searchPage); err != nil || len(messages) == 0 {
			return hashes, err
		}
		for _, m := range messages {
			if l := received(m); !b.received[keyOf(l.With, l.ID)] {
				hash, _ := l.erasedAs()
				hashes = append(hashes, hash)
			}
		}
	}
}

package conversation

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline.example/voltmesh/internal/mail"
)

// searchPage is the most messages that one look for the first unread one takes from the inbox.
const searchPage = 1024

var errUnsettled = errors.New("the conversations are being mended, or cannot be synced")

// settled reports whether the file lacks nothing before its cursor, and would outlive a power cut.
func (b *Book) settled() bool {
	b.synced = b.synced || !b.kept || b.file.sync() == nil
	return b.synced && len(b.lost) == 0
}

// copied is how far the inbox has been copied, or erased.
func (b *Book) copied() string { return cmp.Or(b.inbox, b.erasedTo) }

// Shown is the mail in the inbox that pages have shown.
type Shown struct {
	// Cursor is before the first message that none has, or "" if that is the oldest.
	Cursor string
	// Others are those between that and End. Only a person's book gives them: her inbox is small, and must not fill
	// behind one message that she leaves unread.
	Others map[mail.Entry]bool
	End    string
}

// PrepareFreeing returns the mail that the page may free, once that has its notes.
// Friends hold the inbox and not the book, so a message that is freed unread would go with the node's disk.
func (b *Book) PrepareFreeing(ctx context.Context) (Shown, error) {
	freed := map[mail.NoteKey]bool{}
	shown, err := b.findShown(freed)
	if err == nil {
		err = b.noteFreed(ctx, freed)
	}
	return shown, err
}

// findShown adds the messages' keys to freed.
func (b *Book) findShown(freed map[mail.NoteKey]bool) (shown Shown, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.ready(); err != nil {
		return shown, err
	}
	if !b.settled() {
		return shown, errUnsettled
	}
	if shown.Cursor, err = b.firstUnread(freed); err != nil || !b.personal {
		return shown, err
	}
	for shown.Others, shown.End = map[mail.Entry]bool{}, shown.Cursor; ; {
		messages, next, err := b.mailbox.Inbox(shown.End, searchPage)
		if err != nil || len(messages) == 0 {
			return shown, err
		}
		for _, m := range messages {
			l := received(m)
			if key := keyOf(l.With, l.ID); !b.isUnread(l) && (b.received[key] || b.erasures.has(l)) {
				shown.Others[m.Entry], freed[key.note()] = true, true
			}
		}
		shown.End = next
	}
}

func (b *Book) firstUnread(freed map[mail.NoteKey]bool) (cursor string, _ error) {
	for limit := searchPage; limit > 0; {
		messages, next, err := b.mailbox.Inbox(cursor, limit)
		if err != nil {
			return "", err
		}
		uncopied, _, err := b.mailbox.Inbox(b.copied(), searchPage) // asked second, so that it has all that has just come
		if err != nil {
			return "", err
		}
		waiting := map[string]bool{}
		for _, m := range uncopied {
			waiting[m.ID] = true
		}
		first := slices.IndexFunc(messages, func(m mail.Message) bool { return waiting[m.ID] || b.isUnread(received(m)) })
		if first >= 0 || len(messages) == 0 {
			limit = first
			continue
		}
		for _, m := range messages {
			freed[keyOf(received(m).With, m.ID).note()] = true
		}
		cursor = next
	}
	return cursor, nil
}

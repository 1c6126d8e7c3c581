package conversation

import (
	"cmp"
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

// ReadCursor returns the inbox's cursor before the first message that no page has shown, or "" if that is the oldest.
// Friends hold the inbox and not the book, so a message that is freed unread would go with the node's disk.
func (b *Book) ReadCursor() (cursor string, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.ready(); err != nil {
		return "", err
	}
	if !b.settled() {
		return "", errUnsettled
	}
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
		} else {
			cursor = next
		}
	}
	return cursor, nil
}

package api

import (
	"slices"
	"sync"
)

const mostBookmarks = 1024

// A bookmark says where a subscriber stood in each topic when it was first given a notification. The inbox cannot tell: it keeps
// no time of arrival, a message can turn up before one that has been read, and the topics have no common order.
type bookmark struct {
	subscriber uint64
	id         string
	cursors    [2]string
	at         int64 // in Unix seconds
}

// bookmarks has those of the newest notifications.
type bookmarks struct {
	mu   sync.Mutex
	list []bookmark
}

func (b *bookmarks) index(subscriber uint64, id string) int {
	return slices.IndexFunc(b.list, func(m bookmark) bool { return m.subscriber == subscriber && m.id == id })
}

func (b *bookmarks) add(m bookmark) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.index(m.subscriber, m.id) < 0 {
		b.list = append(b.list[max(0, len(b.list)+1-mostBookmarks):], m)
	}
}

func (b *bookmarks) find(subscriber uint64, id string) (bookmark, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := b.index(subscriber, id); i >= 0 {
		return b.list[i], true
	}
	return bookmark{}, false
}

// cursorsBefore returns where a subscriber last stood before a Unix time, if that is known.
func (b *bookmarks) cursorsBefore(subscriber uint64, unix int64) (cursors [2]string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, m := range b.list {
		if m.subscriber == subscriber && m.at < unix {
			cursors = m.cursors
		}
	}
	return cursors
}

// precedes reports whether a subscriber was given one notification, and the other later or never.
func (b *bookmarks) precedes(subscriber uint64, id, other string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	i, j := b.index(subscriber, id), b.index(subscriber, other)
	return i >= 0 && (j < 0 || i < j)
}

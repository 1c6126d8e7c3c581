package conversation

import (
	"strings"

	"harborline.example/voltmesh/client"
)

// isPicture is also true of any other large body that is not text.
func (l line) isPicture() bool {
	return len(l.Body) >= 2<<10 && l.Type != "" && !strings.HasPrefix(strings.ToLower(l.Type), "text/")
}

type picture struct {
	kind client.EntryKind
	id   string
	key  messageKey
	size int64
}

// album is the size of the pictures that may be dropped.
func (c *contents) album() (size int64) {
	for _, p := range c.pictures {
		if p.kind == client.EntrySent && c.waiting[p.id] == 0 || p.kind == client.EntryReceived && c.unread[p.key] == 0 {
			size += p.size
		}
	}
	return size
}

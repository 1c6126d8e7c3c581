package node

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
)

// Join returns a cursor of the inbox that has passed all that either has.
func (n *Node) Join(now time.Duration, a, b string) (string, error) { return n.mail.Join(now, a, b) }

// Passed returns the entries of the inbox that each of the cursors has passed. It needs at least one.
func (n *Node) Passed(now time.Duration, cursors []string) ([]mail.Entry, error) {
	return n.mail.Passed(now, cursors)
}

// Backlog describes those that a cursor has not passed.
func (n *Node) Backlog(now time.Duration, cursor string) (mail.Backlog, error) {
	return n.mail.Backlog(now, cursor)
}

// Free frees just those entries. It calls done exactly once, when that has its copies.
func (n *Node) Free(now time.Duration, entries []mail.Entry, done func(error)) {
	n.mail.Free(now, entries, done)
}

// HasFreed reports whether any message of the inbox has ever been acknowledged.
func (n *Node) HasFreed() bool { return n.mail.HasFreed() }

package node

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
)

// NoteKeys returns the keys of the notes that an earlier release kept for its conversations.
func (n *Node) NoteKeys(now time.Duration) ([]mail.NoteKey, error) { return n.mail.NoteKeys(now) }

// Notes returns those with these keys.
func (n *Node) Notes(now time.Duration, keys []mail.NoteKey) ([]mail.Note, error) {
	return n.mail.Notes(now, keys)
}

// ChangeNotes is [annex.Annex.Change].
func (n *Node) ChangeNotes(now time.Duration, drop []mail.NoteKey, add []mail.Note, done func(error)) {
	n.mail.ChangeNotes(now, drop, add, done)
}

// Purge has what has been freed or dropped taken off the disk. It calls done exactly once, when no restart would forget that.
func (n *Node) Purge(now time.Duration, done func(error)) { n.mail.Purge(now, done) }

// LastGiveUp is [mailbox.Box.LastGiveUp].
func (n *Node) LastGiveUp() uint64 { return n.mail.LastGiveUp() }

// Term names the time since the node last caught up.
func (n *Node) Term(now time.Duration) (string, error) { return n.mail.Term(now) }

// TermOfRun is [mailbox.Box.TermOfRun].
func (n *Node) TermOfRun(run uint64) (term uint64, known bool) { return n.mail.TermOfRun(run) }

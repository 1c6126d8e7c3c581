package node

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
)

// NoteKeys returns the keys of the notes that are kept with the mail.
func (n *Node) NoteKeys(now time.Duration) ([]mail.NoteKey, error) { return n.mail.NoteKeys(now) }

// Notes returns those with these keys, oldest first.
func (n *Node) Notes(now time.Duration, keys []mail.NoteKey) ([]mail.Note, error) {
	return n.mail.Notes(now, keys)
}

// PinnedKeys returns those of a class that is [mail.NoteKey.Pinned]. NoteKeys leaves those out.
func (n *Node) PinnedKeys(class mail.NoteKey) []mail.NoteKey { return n.mail.PinnedKeys(class) }

// PinnedNotes returns those with such keys. After a fork several may have one key, the newest first.
func (n *Node) PinnedNotes(now time.Duration, keys ...mail.NoteKey) ([]mail.Note, error) {
	return n.mail.PinnedNotes(now, keys...)
}

// ChangeNotes drops some and adds others. It calls done exactly once, when that has its copies.
func (n *Node) ChangeNotes(now time.Duration, drop []mail.NoteKey, add []mail.Note, done func(error)) {
	n.mail.ChangeNotes(now, drop, add, done)
}

// Purge has what has been freed or dropped taken off the disk. It calls done exactly once, when no restart would forget that.
func (n *Node) Purge(now time.Duration, done func(error)) { n.mail.Purge(now, done) }

// EraseTorn is [mailbox.Box.EraseTorn].
func (n *Node) EraseTorn(now time.Duration, erased func(_ mail.Thread, term uint64) bool) {
	n.mail.EraseTorn(now, erased)
}

// LastGiveUp is [mailbox.Box.LastGiveUp].
func (n *Node) LastGiveUp() uint64 { return n.mail.LastGiveUp() }

// Term names the time since the node last caught up.
func (n *Node) Term(now time.Duration) (string, error) { return n.mail.Term(now) }

// TermOfRun is [mailbox.Box.TermOfRun].
func (n *Node) TermOfRun(run uint64) (term uint64, known bool) { return n.mail.TermOfRun(run) }

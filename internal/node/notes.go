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

// ReaderNotes returns all that [mail.ReaderNotes] describes. NoteKeys leaves those out.
func (n *Node) ReaderNotes(now time.Duration) ([]mail.Note, error) { return n.mail.ReaderNotes(now) }

// ChangeNotes drops some and adds others. It calls done exactly once, when that has its copies.
func (n *Node) ChangeNotes(now time.Duration, drop []mail.NoteKey, add []mail.Note, done func(error)) {
	n.mail.ChangeNotes(now, drop, add, done)
}

// Term names the time since the node last caught up.
func (n *Node) Term(now time.Duration) (string, error) { return n.mail.Term(now) }

// Package people keeps the notes of a node's people apart. Like the node, it has no clock or I/O.
package people

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

// Notes gives each person keys of her own for notes. Such a note is stored under a hash, and begins with her tray and her key.
// It belongs to one boot, and its zero value is ready.
type Notes struct {
	labels map[mail.NoteKey]label
	keys   map[mail.Tray][]mail.NoteKey // nil if they may have changed
	term   string
	open   int // changes, which may take effect at any time
}

type label struct {
	tray mail.Tray
	key  mail.NoteKey
}

const labelSize = 16

func (l label) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(l.tray)), uint64(l.key))
}

// on returns a person's note as the node stores it.
func (l label) on(note mail.Note) mail.Note {
	note.Key, note.Thread.Tray, note.Data = l.stored(), l.tray, append(l.encode(), note.Data...)
	return note
}

func labelOf(note mail.Note) label {
	r := wire.NewReader(note.Data)
	return label{mail.Tray(r.Uint64()), mail.NoteKey(r.Uint64())}
}

func (l label) stored() mail.NoteKey {
	if l.key.Lasting() {
		return mail.LastingPersonalNotes.Of(string(l.encode()))
	}
	return mail.PersonalNotes.Of(string(l.encode()))
}

// IsPersonal reports whether a key of the node stands for a person's.
func IsPersonal(key mail.NoteKey) bool {
	return key.Class() == mail.PersonalNotes || key.Class() == mail.LastingPersonalNotes
}

// Changing must wrap the done of any other change of the node's notes, since one note may push out another.
func (s *Notes) Changing(done func(error)) func(error) {
	s.open++
	return func(err error) {
		s.open, s.keys = s.open-1, nil
		done(err)
	}
}

func (s *Notes) refresh(n *node.Node, now time.Duration) error {
	term, err := n.Term(now)
	if err != nil || term == s.term && s.keys != nil && s.open == 0 {
		return err
	}
	stored, err := n.NoteKeys(now)
	if term != s.term || len(s.labels) > 2*len(stored) {
		s.labels = map[mail.NoteKey]label{}
	}
	s.term, s.keys = term, map[mail.Tray][]mail.NoteKey{}
	for _, key := range stored {
		if _, known := s.labels[key]; !known && IsPersonal(key) {
			notes, _ := n.Notes(now, []mail.NoteKey{key})
			for _, note := range notes {
				s.labels[key] = labelOf(note)
			}
		}
		if l, known := s.labels[key]; known {
			s.keys[l.tray] = append(s.keys[l.tray], l.key)
		}
	}
	return err
}

// Keys returns those of a person's notes.
func (s *Notes) Keys(n *node.Node, now time.Duration, tray mail.Tray) ([]mail.NoteKey, error) {
	err := s.refresh(n, now)
	return slices.Clone(s.keys[tray]), err
}

// Left is [mailbox.People.Left]: the trays whose notes are to be erased.
func (s *Notes) Left(n *node.Node, now time.Duration) ([]mail.Tray, error) {
	if err := s.refresh(n, now); err != nil {
		return nil, err
	}
	return n.People().Left(now, func(tray mail.Tray) []mail.NoteKey { return s.Stored(tray, s.keys[tray]) })
}

// Strays returns the trays that have notes, and whose people the node neither has nor is known to have removed.
func (s *Notes) Strays(n *node.Node, now time.Duration) ([]mail.Tray, error) {
	all, err := n.People().All(now)
	known, failure := s.Left(n, now)
	if err = cmp.Or(err, failure); err != nil {
		return nil, err
	}
	for _, person := range all {
		known = append(known, person.Tray)
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.keys)), func(tray mail.Tray) bool { return slices.Contains(known, tray) }), nil
}

// Stored returns the node's keys for those of a person's that have notes.
func (s *Notes) Stored(tray mail.Tray, keys []mail.NoteKey) (stored []mail.NoteKey) {
	for _, key := range keys {
		if l := (label{tray, key}); s.labels[l.stored()] == l {
			stored = append(stored, l.stored())
		}
	}
	return stored
}

// Read is [node.Node.Notes] for a person.
func (s *Notes) Read(n *node.Node, now time.Duration, tray mail.Tray, keys []mail.NoteKey) (hers []mail.Note, _ error) {
	notes, err := n.Notes(now, s.Stored(tray, keys))
	for _, note := range notes {
		if l := labelOf(note); l.tray == tray && len(note.Data) >= labelSize {
			hers = append(hers, mail.Note{Key: l.key, Data: note.Data[labelSize:]})
		}
	}
	return hers, err
}

// Change is [node.Node.ChangeNotes] for a person. A note whose hash another has is left out, like one that has no room.
func (s *Notes) Change(n *node.Node, now time.Duration, tray mail.Tray, drop []mail.NoteKey, add []mail.Note, done func(error)) {
	refusal := s.refresh(n, now)
	if refusal != nil {
		done(refusal)
		return
	}
	var labelled []mail.Note
	for _, note := range add {
		l := label{tray, note.Key}
		if other, taken := s.labels[l.stored()]; taken && other != l {
			refusal = mail.ErrNotesSpent
			continue
		}
		s.labels[l.stored()] = l
		labelled = append(labelled, l.on(note))
	}
	n.ChangeNotes(now, s.Stored(tray, drop), labelled, s.Changing(func(err error) { done(cmp.Or(err, refusal)) }))
}

// Changed is Changing for a change that takes effect at once.
func (s *Notes) Changed() { s.keys = nil }

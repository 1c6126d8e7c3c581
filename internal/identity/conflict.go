package identity

import (
	"errors"
	"iter"

	"harborline.example/voltmesh/internal/wire"
)

// MaxConflict is the length of the longest encoded conflict.
const MaxConflict = 2 * MaxCertificate

// A Conflict is two certificates that give one name to different keys, as two copies of an authority's folder can.
// It proves itself, so any node may pass it on and none can make one up.
//
// A name's old and new certificates look the same, so any notice about the name settles a conflict.
type Conflict [2]Certificate

// Name is the one that both certificates give.
func (c Conflict) Name() Name { return c[0].Name }

// Append encodes the conflict.
func (c Conflict) Append(b []byte) []byte { return c[1].Append(c[0].Append(b)) }

// ReadConflict decodes a conflict. It does not check it.
func ReadConflict(r *wire.Reader) Conflict { return Conflict{ReadCertificate(r), ReadCertificate(r)} }

// ErrNoConflict refuses a pair that proves nothing.
var ErrNoConflict = errors.New("the certificates are not this network's, for one name and two keys")

// conflicts are the part of Notices that no notice has settled yet.
type conflicts struct {
	open  map[wire.ID]Conflict
	order []wire.ID // also those that have been settled since
}

// AddConflict reports whether the conflict is news. It checks the signatures only then. One is enough for a name.
func (s *Notices) AddConflict(c Conflict) (news bool, err error) {
	name := c.Name()
	if c[1].Name != name || c[0].Keys == c[1].Keys {
		return false, ErrNoConflict
	}
	if _, known := s.Conflict(name.ID()); known || s == nil || s.Of(name) != nil || len(s.conflicts.open) >= MaxNoticed {
		return false, nil
	}
	if !s.signed(s.authority, c[0]) || !s.signed(s.authority, c[1]) {
		return false, ErrNoConflict
	}
	if s.ShutsOut(c[0]) || s.ShutsOut(c[1]) {
		return false, nil
	}
	if s.conflicts.open == nil {
		s.conflicts.open = map[wire.ID]Conflict{}
	}
	s.conflicts.open[name.ID()], s.conflicts.order = c, append(s.conflicts.order, name.ID())
	return true, nil
}

// Conflict returns the open conflict over a node's name.
func (s *Notices) Conflict(id wire.ID) (c Conflict, open bool) {
	if s != nil {
		c, open = s.conflicts.open[id]
	}
	return c, open
}

// OpenConflicts counts those that no notice has settled.
func (s *Notices) OpenConflicts() int {
	if s == nil {
		return 0
	}
	return len(s.conflicts.open)
}

// AddedConflicts counts all that were ever news to the set.
func (s *Notices) AddedConflicts() int {
	if s == nil {
		return 0
	}
	return len(s.conflicts.order)
}

// Proofs counts the conflicts and namesakes that were ever news to the set.
func (s *Notices) Proofs() int { return s.AddedConflicts() + len(s.Namesakes()) }

// Conflicts yields the open ones after the first so many that were added, each with the count up to itself.
func (s *Notices) Conflicts(after int) iter.Seq2[int, Conflict] {
	return func(yield func(int, Conflict) bool) {
		for i := after; i < s.AddedConflicts(); i++ {
			if c, open := s.Conflict(s.conflicts.order[i]); open && !yield(i+1, c) {
				return
			}
		}
	}
}

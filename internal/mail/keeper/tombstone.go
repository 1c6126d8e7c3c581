package keeper

import (
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// Tombstones give the highest mark of each whole shelf that was erased with a friendship, the latest first. An owner whose
// catch-up reaches that mark has lost nothing by it. They are encoded, for the node to store, and end with their epoch.
type Tombstones string

const mostTombstones = 64

// Tombstones returns those that the node is to store.
func (k *Keeper) Tombstones() Tombstones { return k.tombstones }

func (t Tombstones) all(yield func(identity.Name, mark.Mark) bool) {
	for r, n := wire.NewReader([]byte(t)), 0; r.Len() > 0 && n < mostTombstones; n++ {
		if owner, highest := identity.ReadName(r), mark.Read(r, mark.Mark{}); r.Err() != nil || !yield(owner, highest) {
			return
		}
	}
}

// of returns the zero mark if there is none.
func (t Tombstones) of(owner identity.Name) mark.Mark {
	for name, highest := range t.all {
		if name == owner {
			return highest
		}
	}
	return mark.Mark{}
}

// with replaces an owner's. The zero mark removes it.
func (t Tombstones) with(owner identity.Name, highest mark.Mark) Tombstones {
	var b []byte
	if !highest.None() {
		b = highest.Append(wire.AppendBytes(b, owner), mark.Mark{})
	}
	for name, highest := range t.all {
		if name != owner {
			b = highest.Append(wire.AppendBytes(b, name), mark.Mark{})
		}
	}
	return Tombstones(b)
}

// bury is for a shelf that is about to be erased.
func (k *Keeper) bury(s *shelf) {
	if s.removed && !s.outdated && !s.reload && s.label.refilled && s.label.epoch == k.epoch {
		k.tombstones = k.tombstones.with(s.owner, mark.Max(s.label.Highest, mark.Mark{Term: s.label.Term, Boot: 1})) // it may have had none
	}
}

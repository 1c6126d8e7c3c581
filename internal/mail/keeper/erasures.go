package keeper

import (
	"harborline.example/voltmesh/internal/identity"
)

// Erasures have a bit for each name whose copies a node may have erased or lost. Names share bits.
type Erasures uint64

// AllErased is for a node that has lost some of its disk.
const AllErased = ^Erasures(0)

func erasureOf(owner identity.Name) Erasures { return 1 << (owner.ID() >> 1 % 64) }

// NoteErasures takes those that the node has stored, and returns those that it is to store.
func (k *Keeper) NoteErasures(stored Erasures) Erasures {
	k.erasures |= stored
	return k.erasures
}

// unused reports whether this node has surely never held a batch of that name's, parcels apart. The shelf may be nil.
func (k *Keeper) unused(owner identity.Name, s *shelf) bool {
	return k.lostNone(owner, s) && (s == nil || s.batches.bytes == s.parcelBytes() && s.label.floor.None() && !s.label.refilled)
}

// intact is false once a label has admitted a loss, which gives it an epoch.
func (k *Keeper) intact(s *shelf) bool {
	return k.lostNone(s.owner, s) && !s.label.refilled && s.label.epoch == 0
}

func (k *Keeper) lostNone(owner identity.Name, s *shelf) bool {
	return k.erasures&erasureOf(owner) == 0 || k.epoch == 0 && s != nil && s.hasAllSinceImport()
}

// hasAllSinceImport needs no note of erasures, which earlier releases did not keep. Only an import writes parcels, and a
// log loses records only from its front or by damage.
func (s *shelf) hasAllSinceImport() bool {
	if s.parcels == 0 || s.damaged != 0 {
		return false
	}
	first := s.batches.oldest(&label{}, held{index: 2})
	return first.index == 1 && IsParcel(first.Mark)
}

func (k *Keeper) load(owner identity.Name) *shelf {
	s := loadShelf(k.disk, owner)
	if s.damaged != 0 {
		k.erasures |= erasureOf(owner)
		s.label.epoch |= 1 // the shelf may be mended before the node has stored that bit
	}
	return s
}

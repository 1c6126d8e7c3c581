package outbox

import (
	"maps"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// A roster is all of a [post.Roster] but SetListed.
type roster[T any] struct {
	byID   map[wire.ID]T
	sorted []wire.ID // nil if it lacks some
}

// add reports false if another name has that ID.
func (r *roster[T]) add(id wire.ID, value T) bool {
	if _, taken := r.byID[id]; taken {
		return false
	}
	if r.byID == nil {
		r.byID = map[wire.ID]T{}
	}
	r.byID[id], r.sorted = value, nil
	return true
}

func (r *roster[T]) drop(id wire.ID) (empty bool) {
	if delete(r.byID, id); len(r.byID) == 0 {
		*r = roster[T]{}
	}
	return r.byID == nil
}

func (r *roster[T]) Next(from wire.ID) (wire.ID, bool) {
	if r.sorted == nil {
		r.sorted = slices.Sorted(maps.Keys(r.byID))
	}
	if i, _ := slices.BinarySearch(r.sorted, from); i < len(r.sorted) {
		return r.sorted[i], true
	}
	return 0, false
}

func (*roster[T]) Listed(wire.ID) bool { return false }

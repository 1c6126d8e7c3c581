package field

import (
	"iter"

	"harborline.example/voltmesh/internal/wire"
)

// Small yields the nodes whose own fields reach this one.
func (t *Table) Small() iter.Seq[wire.ID] {
	return func(yield func(wire.ID) bool) {
		for i := range t.rows {
			if w := &t.rows[i]; !w.id.Landmark() && w.said != None && !yield(w.id) {
				return
			}
		}
	}
}

// Bypassed reports whether the friend in a slot is also near some other friend, by a way that does not lead through this node.
// It then hears each wave from more than one side.
func (t *Table) Bypassed(slot int, friend wire.ID) bool {
	r, ok := t.find(friend)
	if !ok {
		return false
	}
	for other, l := range t.circuit.links {
		if other != slot && l.series > 0 && t.friend(r, other).level > max(None, t.rows[r].said-t.ports[other].drop+DeadBand) {
			return true
		}
	}
	return false
}

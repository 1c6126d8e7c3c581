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

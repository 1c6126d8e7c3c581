package field

import "harborline.example/voltmesh/internal/wire"

// An index finds a field's row. It is a hash table of row numbers with linear probing, at 3 to 5 bytes a field.
// Go's map takes 25, which would be a quarter of a node's routing state.
type index struct {
	slots []uint16 // a row's number plus one, or 0; the length is a power of two
	salt  uint64   // keeps a friend from choosing IDs that collide
	read  uint64   // see touch
}

// find returns a field's row.
func (t *Table) find(id wire.ID) (r uint16, ok bool) {
	entry := *t.slotOf(id)
	return entry - 1, entry != 0
}

// slotOf returns the slot that holds an ID, or the empty one where it belongs.
func (t *Table) slotOf(id wire.ID) *uint16 {
	slots := t.index.slots
	for i := wire.Mix(uint64(id) ^ t.index.salt); ; i++ {
		if slot := &slots[i&uint64(len(slots)-1)]; *slot == 0 || t.rows[*slot-1].id == id {
			return slot
		}
	}
}

const touchedTogether = 32

// touch reads what those adverts will most likely need, only to bring it into the processor's cache. Its reads do not wait for each
// other, where hearing one advert after another would wait for memory three times for each.
func (t *Table) touch(adverts []advert) {
	var places [touchedTogether]uint16
	slots := t.index.slots
	for i, a := range adverts {
		places[i] = uint16(wire.Mix(uint64(a.id)^t.index.salt) & uint64(len(slots)-1))
		t.index.read += uint64(slots[places[i]])
	}
	for _, place := range places[:len(adverts)] {
		for _, entry := range slots[place:min(int(place)+2, len(slots))] {
			if entry != 0 {
				t.index.read += uint64(t.rows[entry-1].id) + uint64(t.cellsOf(entry - 1)[0])
			}
		}
	}
}

// reindex makes the index anew, with room for one more row.
func (t *Table) reindex() {
	size := 16
	for crowded(len(t.rows)+1, size) {
		size *= 2
	}
	t.index.slots = make([]uint16, size)
	for r := range t.rows {
		*t.slotOf(t.rows[r].id) = uint16(r) + 1
	}
}

func crowded(rows, slots int) bool { return 3*rows > 2*slots }

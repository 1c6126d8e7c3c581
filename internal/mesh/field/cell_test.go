package field

import (
	"testing"

	"harborline.example/voltmesh/internal/wire"
)

func TestCellsKeepEveryLevelAndSag(t *testing.T) {
	table := NewTable(1, func(int) {})
	table.Grow(2)
	var want []reading
	for _, level := range []Level{None, 1, Floor, 1<<lowBits - 1, 1 << lowBits, Top - 1<<lowBits, Top + 1 - 1<<lowBits, Top} {
		for _, s := range []sag{0, 0, mostSag, mostSag} { // for a small field and a landmark
			r := table.insert(wire.ID(2+len(want)), nobody)
			table.cellsOf(r)[1] = told | queued
			want = append(want, reading{level, s})
			table.setFriend(r, 1, want[r], 0)
		}
	}
	table.Grow(3)
	for i, f := range want {
		r := uint16(i)
		if got := table.friend(r, 1); got != f || table.cellsOf(r)[1]&^lowMask != told|queued || table.friend(r, 0) != (reading{}) || table.friend(r, 2) != (reading{}) {
			t.Errorf("row %d has %v, want %v", r, got, f)
		}
	}
}

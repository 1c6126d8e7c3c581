package maillog

import (
	"cmp"
	"slices"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/sorts"
)

// The disk drops only its first records. A catch-up writes batches as friends send them, so a late one may lie in front of many
// that trims have replaced. Once trims are running out of room, such batches move to the disk's end.

// leastStranded is the number of dead records that are worth a move. A few are only states.
const leastStranded = 4

// turn reports whether it has begun a move.
func (t *trimmer) turn() bool {
	if t.log.Room(Last, 0) {
		return false
	}
	oldest := t.row.Batches[0]
	ahead := slices.DeleteFunc(slices.Clone(t.row.Batches), func(b *batch.Batch) bool { return b.Index == 0 || b.Index >= oldest.Index })
	sorts.By(ahead, func(a, b *batch.Batch) int { return cmp.Compare(a.Index, b.Index) })
	if len(ahead) == 0 || oldest.Index-ahead[0].Index < uint64(len(ahead)+leastStranded) {
		return false
	}
	n, size := 1, ahead[0].Size
	for ; n < len(ahead) && size+ahead[n].Size <= batch.FullSize; n++ {
		size += ahead[n].Size
	}
	if room := t.log.host.Room(); room.Free+room.Reserve*7/8 < int64(t.disk.Unsynced()+size) { // a trim that carries nothing may still fit
		return false
	}
	t.disk.Moving, t.dropped, t.purge.done = ahead[:n], false, false
	return true
}

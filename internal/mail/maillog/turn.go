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
	ahead := t.aheadOfOldest(t.row.Batches)
	return len(ahead) > 0 && t.row.Batches[0].Index-ahead[0].Index >= uint64(len(ahead)+leastStranded) && t.move(ahead)
}

// moveOld is turn for the batches from before the loss of a half-open log, which no trim replaces. They move once the bytes
// that trims have left behind them outweigh them, or a part of them if room is short.
func (t *trimmer) moveOld() bool {
	const partIfShort = 8
	if !t.log.HalfOpen() || t.stranded < max(slack, t.moveOldAt) || t.disk.Failing() {
		return false
	}
	ahead, size := t.aheadOfOldest(t.log.Guard.BeforeLoss()), 0
	for _, b := range ahead {
		size += b.Size
	}
	if t.log.Spare() < int64(2*size) {
		size /= partIfShort
	}
	switch {
	case len(ahead) == 0:
		t.stranded, t.moveOldAt = 0, 0
	case t.stranded < size:
		t.moveOldAt = t.stranded + slack
	default:
		return t.move(ahead)
	}
	return false
}

// aheadOfOldest returns those of some batches that lie before the log's oldest on the disk, in that order.
func (t *trimmer) aheadOfOldest(batches []*batch.Batch) []*batch.Batch {
	ahead := slices.DeleteFunc(slices.Clone(batches), func(b *batch.Batch) bool { return b.Index == 0 || b.Index >= t.row.Batches[0].Index })
	sorts.By(ahead, func(a, b *batch.Batch) int { return cmp.Compare(a.Index, b.Index) })
	return ahead
}

// move begins to move the first of some batches, and reports whether there is room for that.
func (t *trimmer) move(ahead []*batch.Batch) bool {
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

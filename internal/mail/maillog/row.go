package maillog

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/mark"
)

// A Level says how far a record has come. Durable and Confirmed can be reached with no friend.
type Level uint8

// The levels.
const (
	Durable   Level = iota // it is synced on this node
	Safe                   // for it and each before it, some friend has synced a copy, or its mark if none had room
	Kept                   // and a second friend has a copy, if that could be had soon
	Confirmed              // it is Kept, or it is Durable and no friend is answering
	levels
)

// A row is the index of a log's batches, and how far they have come. The Log adds to it and trims it, and the copier
// raises its levels past Durable.
type row struct {
	batches []*batch // by key
	ahead   []*batch // those that are to be copied first
	head    mark.Mark
	reached [levels]uint64 // places in this term
	backlog int            // bytes that are not Kept
	unnoted int            // bytes that were Confirmed alone; see Log.noteAlone

	floor     mark.Mark // a key: the batches up to it are trimmed
	trimmedAt mark.Mark // the end of the batch that named it
	needed    uint64    // a place: somebody waits for the records up to it to be Safe
	marked    mark.Mark // a key: batches up to it may be Safe and have no copy
	outdated  mark.Mark // a key: friends may hold records up to it whose ends fitted at none, so a trim must replace those
}

// Reached reports whether a record of this log has come that far. It takes a key as well as a mark.
func (r *row) Reached(level Level, m mark.Mark) bool {
	return m.Term < r.head.Term || m.Place <= r.reached[level]
}

// after returns the index of the first batch that has not reached a level.
func (r *row) after(level Level) int {
	return r.search(mark.Mark{Term: r.head.Term, Place: r.reached[level] + 1})
}

// search returns the index of the first batch whose key is not below that one.
func (r *row) search(key mark.Mark) int {
	if n := len(r.batches); n == 0 || r.batches[n-1].key.Less(key) {
		return n
	}
	i, _ := slices.BinarySearchFunc(r.batches, key, func(b *batch, key mark.Mark) int { return b.key.Compare(key) })
	return i
}

// last returns the latest mark that has reached a level, or the floor, which a mark must stand in for if it is not Safe.
func (r *row) last(level Level) mark.Mark {
	if i := r.after(level); i > 0 {
		return r.batches[i-1].End()
	}
	return MarkOf(r.floor)
}

// heldBack reports whether a batch is a trim with something before it that is not Safe. It leaves out what those
// records have ended, so no friend may have it without them.
func (r *row) heldBack(b *batch) bool {
	return b.trims && b.Term == r.head.Term && r.reached[Safe]+1 < b.Place
}

// unsafeFloor returns the end of the batches that were trimmed before they were Safe, or the zero mark. No friend can
// have those any more, so they are like batches that fit at none.
func (r *row) unsafeFloor() mark.Mark {
	if r.Reached(Safe, r.floor) {
		return mark.Mark{}
	}
	return r.floor
}

func minMark(a, b mark.Mark) mark.Mark {
	if b.Less(a) {
		return b
	}
	return a
}

package batch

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
	Levels
)

// A Row is the index of a log's batches, and how far they have come. The Log adds to it and trims it, and the copier
// raises its levels past Durable.
type Row struct {
	Batches []*Batch // by key
	Ahead   []*Batch // those that are to be copied first
	Bytes   int      // of all batches
	Head    mark.Mark
	Places  [Levels]uint64 // places in this term
	Written uint64         // a place past Durable that may be copied already, or 0; see Disk.Written
	Backlog int            // bytes of the copies that are not Kept
	Unnoted int            // bytes that were Confirmed alone; see Disk.NoteAlone

	Floor     mark.Mark // a key: the batches up to it are trimmed
	TrimmedAt mark.Mark // the end of the batch that named it
	Awaited   mark.Mark // the latest record that a call has waited for
	Needed    uint64    // a place: somebody waits for the records up to it to be Safe
	Marked    mark.Mark // a key: batches up to it may be Safe and have no copy
	Outdated  mark.Mark // a key: friends may hold records up to it whose ends fitted at none, so a trim must replace those
}

// Reached reports whether a record of this log has come that far. It takes a key as well as a mark.
func (r *Row) Reached(level Level, m mark.Mark) bool {
	return m.Term < r.Head.Term || m.Place <= r.Places[level]
}

// After returns the index of the first batch that has not reached a level.
func (r *Row) After(level Level) int {
	return r.Search(mark.Mark{Term: r.Head.Term, Place: r.Places[level] + 1})
}

// AfterWritten returns the index of the first batch that no friend may have yet.
func (r *Row) AfterWritten() int {
	return r.Search(mark.Mark{Term: r.Head.Term, Place: max(r.Places[Durable], r.Written) + 1})
}

// Search returns the index of the first batch whose key is not below that one.
func (r *Row) Search(key mark.Mark) int {
	if n := len(r.Batches); n == 0 || r.Batches[n-1].Key().Less(key) {
		return n
	}
	i, _ := slices.BinarySearchFunc(r.Batches, key, func(b *Batch, key mark.Mark) int { return b.Key().Compare(key) })
	return i
}

// Last returns the latest mark that has reached a level, or the floor, which a mark must stand in for if it is not Safe.
func (r *Row) Last(level Level) mark.Mark {
	if i := r.After(level); i > 0 {
		return r.Batches[i-1].End()
	}
	return MarkOf(r.Floor)
}

// HeldBack reports whether a batch is a trim with something before it that is not Safe. It leaves out what those
// records have ended, so no friend may have it without them.
func (r *Row) HeldBack(b *Batch) bool {
	return b.Trims && b.Term == r.Head.Term && r.Places[Safe]+1 < b.Place
}

// UnsafeFloor returns the end of the batches that were trimmed before they were Safe, or the zero mark. No friend can
// have those any more, so they are like batches that fit at none.
func (r *Row) UnsafeFloor() mark.Mark {
	if r.Reached(Safe, r.Floor) {
		return mark.Mark{}
	}
	return r.Floor
}

// SomeKept reports whether there is such a batch among those that are Kept. It first tries the key that it found last.
// It looks for the latest, since old batches are copied in order.
func (r *Row) SomeKept(found *mark.Mark, such func(*Batch) bool) bool {
	kept := r.Batches[:r.After(Kept)]
	if i := r.Search(*found); i < len(kept) && such(kept[i]) {
		return true
	}
	for _, b := range slices.Backward(kept) {
		if such(b) {
			*found = b.Key()
			return true
		}
	}
	return false
}

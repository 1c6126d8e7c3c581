package store

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
)

// A log is the state of one log. It is a value: a change copies what it alters, or appends past the old value's end.
type log struct {
	name        string
	generation  uint64 // how often it has been erased
	first, next uint64
	unwanted    uint64    // the records below it are to be dropped; see Store.mayDrop
	segments    []segment // those that grow no more
	holes       []hole    // records that were lost before this boot, in order
	tail        segment   // follows the segments, and takes the next append; it may be absent
	unpurged    []string  // the segments that a purge could not write
}

type hole struct{ first, next uint64 }

func emptyLog(name string, generation uint64) log {
	return log{name: name, generation: generation, first: 1, next: 1}
}

func (l log) empty() bool { return l.next == 1 }

func (l log) hasTail() bool { return l.tail.name != "" }

func (l log) closeTail() log {
	l.tail.partial = nil
	l.segments, l.tail = l.allSegments(), segment{}
	return l
}

func (l log) allSegments() []segment {
	if !l.hasTail() {
		return l.segments
	}
	return append(slices.Clip(l.segments), l.tail)
}

func (l log) has(index uint64) bool {
	i := sort.Search(len(l.holes), func(i int) bool { return index < l.holes[i].next })
	return l.first <= index && index < l.next && (i == len(l.holes) || index < l.holes[i].first)
}

// segmentOf is for a record that the log has.
func (l log) segmentOf(index uint64) segment {
	if l.hasTail() && index >= l.tail.first {
		return l.tail
	}
	return l.segments[sort.Search(len(l.segments), func(i int) bool { return index < l.segments[i].first })-1]
}

// missing returns the holes that have not been dropped.
func (l log) missing() (holes []hole, records uint64) {
	for _, h := range l.holes {
		if h.first = max(h.first, l.first); h.first < h.next {
			holes, records = append(holes, h), records+h.next-h.first
		}
	}
	return holes, records
}

func (l log) head() head {
	h := head{name: l.name, generation: l.generation, first: l.first, next: l.next}
	if holes, _ := l.missing(); len(holes) > 0 {
		var b []byte
		for _, hole := range holes {
			b = binary.AppendUvarint(binary.AppendUvarint(b, hole.first), hole.next)
		}
		sum := sha256.Sum256(b)
		h.holes = binary.BigEndian.Uint64(sum[:]) | 1<<63 // so it is neither 0 nor a number of records
	}
	return h
}

// dropBelow returns the log without its front, and the segments that hold nothing else.
func (l log) dropBelow(index uint64) (log, []segment) {
	l.first = max(l.first, min(index, l.next-1))
	n := 0
	for n+1 < len(l.segments) && l.segments[n+1].first <= l.first {
		n++
	}
	if l.hasTail() && l.tail.first <= l.first {
		n = len(l.segments)
	}
	dead := l.segments[:n]
	if n > 0 {
		l.segments = slices.Clone(l.segments[n:])
	}
	return l, dead
}

// blocks returns the bytes that the log takes on a disk with blocks of that size.
func (l log) blocks(block int64) (bytes int64) {
	for _, s := range l.segments {
		bytes += roundUp(s.size, block)
	}
	return bytes + roundUp(l.tail.size, block)
}

// padding is the most that the log's blocks can grow if the same bytes are written again, in records of other sizes.
// Each segment may then leave most of a block unused.
func (l log) padding(block, segment int64) int64 {
	bytes := l.tail.size
	for _, s := range l.segments {
		bytes += s.size
	}
	return max(0, bytes+bytes/shortest(segment)*block-l.blocks(block))
}

func roundUp(n, block int64) int64 { return (n + block - 1) / block * block }

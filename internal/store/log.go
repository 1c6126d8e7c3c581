package store

import (
	"slices"
	"sort"
)

// A log is the state of one log. It is a value: a change copies what it alters, or appends past the old value's end.
type log struct {
	name        string
	generation  uint64 // how often it has been erased
	first, next uint64
	segments    []segment
	holes       []hole // records that were lost before this boot, in order
	// open says that this boot made the last segment. No other is appended to, as it may end in a torn write.
	open bool
}

type hole struct{ first, next uint64 }

func emptyLog(name string, generation uint64) log {
	return log{name: name, generation: generation, first: 1, next: 1}
}

func (l log) empty() bool { return l.next == 1 }

func (l log) has(index uint64) bool {
	i := sort.Search(len(l.holes), func(i int) bool { return index < l.holes[i].next })
	return l.first <= index && index < l.next && (i == len(l.holes) || index < l.holes[i].first)
}

// segmentOf is for a record that the log has.
func (l log) segmentOf(index uint64) segment {
	return l.segments[sort.Search(len(l.segments), func(i int) bool { return index < l.segments[i].first })-1]
}

func (l log) head() head {
	h := head{name: l.name, generation: l.generation, first: l.first, next: l.next}
	for _, hole := range l.holes {
		h.lost += max(hole.next, l.first) - max(hole.first, l.first)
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
	return bytes
}

func roundUp(n, block int64) int64 { return (n + block - 1) / block * block }

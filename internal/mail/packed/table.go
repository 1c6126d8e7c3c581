// Package packed holds what a node remembers of handled mail, in a few dozen bytes a letter.
//
// A struct with pointers in two Go maps takes ten times as much, and the collector must trace it. Here rows have no
// pointers, an index takes about six bytes a row, and what neighbouring rows have in common is stored once.
package packed

import (
	"sort"

	"harborline.example/voltmesh/internal/mail/mark"
)

// A Table is a queue of rows, each under the key of a record. R is what a row has of its own, and should have no
// pointer. S is what it is likely to share with many others.
type Table[S comparable, R any] struct {
	rows    queue[row[R]]
	shared  Pool[common[S]]
	indexes []index
	hashes  []func(*R) uint32
}

type row[R any] struct {
	own    R
	place  uint32
	common Ref
}

type common[S comparable] struct {
	base  mark.Mark
	value S
}

// Split parts a mark into what it shares with its neighbours, and the rest.
func Split(m mark.Mark) (base mark.Mark, rest uint32) {
	rest = uint32(m.Place)
	m.Place -= uint64(rest)
	return m, rest
}

// Join undoes Split.
func Join(base mark.Mark, rest uint32) mark.Mark {
	base.Place += uint64(rest)
	return base
}

// NewTable returns an empty table, with an index for each hash.
func NewTable[S comparable, R any](hashes ...func(*R) uint32) *Table[S, R] {
	return &Table[S, R]{hashes: hashes, indexes: make([]index, len(hashes))}
}

// Len counts the rows.
func (t *Table[S, R]) Len() int { return t.rows.len }

// Key is that of a row.
func (t *Table[S, R]) Key(i int) mark.Mark {
	r := t.rows.at(i)
	return Join(t.shared.Get(r.common).base, r.place)
}

// Shared returns a row's shared part, which must not be changed.
func (t *Table[S, R]) Shared(i int) *S { return &t.shared.Get(t.rows.at(i).common).value }

// Row returns a row's own part. What is hashed of it must not be changed.
func (t *Table[S, R]) Row(i int) *R { return &t.rows.at(i).own }

// Append adds a row at the end.
func (t *Table[S, R]) Append(key mark.Mark, shared S, own R) {
	base, place := Split(key)
	t.rows.push(row[R]{own, place, t.shared.Add(common[S]{base, shared})})
	for n, hash := range t.hashes {
		if t.indexes[n].full() {
			t.reindex()
			return
		}
		t.indexes[n].push(hash(t.Row(t.Len() - 1)))
	}
}

// Set gives a row another key and shared part.
func (t *Table[S, R]) Set(i int, key mark.Mark, shared S) {
	r := t.rows.at(i)
	base, place := Split(key)
	t.shared.Release(r.common)
	r.place, r.common = place, t.shared.Add(common[S]{base, shared})
}

// Find returns the last row that has a hash in the nth index, or -1.
func (t *Table[S, R]) Find(nth int, hash uint32) int {
	return t.match(nth, hash, t.indexes[nth].last(hash))
}

// FindBefore goes on from a row that was found.
func (t *Table[S, R]) FindBefore(nth int, hash uint32, i int) int {
	return t.match(nth, hash, t.indexes[nth].before(i))
}

func (t *Table[S, R]) match(nth int, hash uint32, i int) int {
	for i >= 0 && t.hashes[nth](t.Row(i)) != hash {
		i = t.indexes[nth].before(i)
	}
	return max(i, -1)
}

// After returns the first row whose key is above that one. The rows must be in the order of their keys.
func (t *Table[S, R]) After(key mark.Mark) int {
	if n := t.Len(); n == 0 || !key.Less(t.Key(n-1)) {
		return n
	}
	return sort.Search(t.Len(), func(i int) bool { return key.Less(t.Key(i)) })
}

// DropFirst removes the first row, and the others move up.
func (t *Table[S, R]) DropFirst() {
	t.shared.Release(t.rows.at(0).common)
	t.rows.dropFirst()
	for n := range t.indexes {
		t.indexes[n].dropFirst()
	}
}

// DeleteFunc removes rows. It asks about each in turn, and gone may look at no other row of this table.
func (t *Table[S, R]) DeleteFunc(gone func(i int) bool) {
	kept := 0
	for i := range t.Len() {
		if gone(i) {
			t.shared.Release(t.rows.at(i).common)
		} else {
			*t.rows.at(kept), kept = *t.rows.at(i), kept+1
		}
	}
	if kept < t.Len() {
		t.rows.truncate(kept)
		t.reindex()
	}
}

// Sort puts the rows in the order of their keys, in place.
func (t *Table[S, R]) Sort() {
	sort.Sort(byKey[S, R]{t})
	t.reindex()
}

type byKey[S comparable, R any] struct{ *Table[S, R] }

func (t byKey[S, R]) Less(i, j int) bool { return t.Key(i).Less(t.Key(j)) }

func (t byKey[S, R]) Swap(i, j int) {
	a, b := t.rows.at(i), t.rows.at(j)
	*a, *b = *b, *a
}

func (t *Table[S, R]) reindex() {
	for n, hash := range t.hashes {
		t.indexes[n] = newIndex(t.Len())
		for i := range t.Len() {
			t.indexes[n].push(hash(t.Row(i)))
		}
	}
}

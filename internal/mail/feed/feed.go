// Package feed lists records of a log for readers that keep a cursor. The inbox and the outcomes are each a feed.
//
// A feed has two series, because some of its items may be shown sooner than others. Each is in the log's order.
package feed

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// An Item is listed under the key of its record. If two records have it, as on both branches of a fork, it is listed
// once, and has the key of the other as its alias.
type Item struct{ Key, Alias mark.Mark }

// Listed returns the item itself. So a type that embeds an Item is a [Value].
func (i *Item) Listed() *Item { return i }

// A Value is what a feed lists.
type Value interface{ Listed() *Item }

// A Series is in the order of its keys.
type Series[T Value] struct {
	Level     maillog.Level // that an item must reach to be shown
	Items     []T
	announced mark.Mark
}

// A Feed is two series.
type Feed[T Value] [2]Series[T]

// Sort is for items that were replayed.
func (s *Series[T]) Sort() {
	slices.SortFunc(s.Items, func(a, b T) int { return a.Listed().Key.Compare(b.Listed().Key) })
}

// After returns the index of the first item whose key is above that one.
func (s *Series[T]) After(key mark.Mark) int {
	if n := len(s.Items); n == 0 || !key.Less(s.Items[n-1].Listed().Key) {
		return n
	}
	i, found := slices.BinarySearchFunc(s.Items, key, func(v T, key mark.Mark) int { return v.Listed().Key.Compare(key) })
	if found {
		i++
	}
	return i
}

// DropFirst forgets the n oldest items.
func (s *Series[T]) DropFirst(n int) {
	clear(s.Items[:n])
	s.Items = s.Items[n:]
}

// Grew reports whether more can be shown than at the last call.
func (f *Feed[T]) Grew(log *maillog.Log) (grew bool) {
	for n := range f {
		s := &f[n]
		for _, v := range s.Items[s.After(s.announced):] {
			if !log.Reached(s.Level, v.Listed().Key) {
				break
			}
			s.announced, grew = v.Listed().Key, true
		}
	}
	return grew
}

// Read moves a cursor past each item that can be shown, the oldest first, and shows it to visit until that returns false.
// It reports whether it stopped at an item that an earlier boot may have shown.
func (f *Feed[T]) Read(log *maillog.Log, c *Cursor, visit func(series int, v T) bool) (unsure bool) {
	next := [...]int{f[0].After(c[0].Floor(log)), f[1].After(c[1].Floor(log))}
	for {
		var first *Item
		series := 0
		for n := range f {
			if next[n] == len(f[n].Items) {
				continue
			}
			item := f[n].Items[next[n]].Listed()
			if !log.Reached(f[n].Level, item.Key) {
				unsure = unsure || !log.Fresh(item.Key)
			} else if first == nil || item.Key.Less(first.Key) {
				first, series = item, n
			}
		}
		if first == nil {
			return unsure
		}
		v := f[series].Items[next[series]]
		passed := c[series].Passed(log, first)
		next[series]++
		c[series].Move(log, first.Key)
		if !passed && !visit(series, v) {
			return false
		}
	}
}

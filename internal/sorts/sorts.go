// Package sorts orders elements as package slices does, to the same result, but with one copy of the algorithms.
// The compiler copies slices.SortFunc for each shape of element, at 6 kB of a router's flash each (journal/openwrt.md).
package sorts

import (
	"iter"
	"slices"
	"sort"
)

// By is slices.SortFunc.
func By[E any](s []E, cmp func(a, b E) int) {
	if len(s) > 1 { // saves an allocation
		sort.Slice(s, func(i, j int) bool { return cmp(s[i], s[j]) < 0 })
	}
}

// Stable is slices.SortStableFunc.
func Stable[E any](s []E, cmp func(a, b E) int) {
	if len(s) > 1 {
		sort.SliceStable(s, func(i, j int) bool { return cmp(s[i], s[j]) < 0 })
	}
}

// Sorted is slices.SortedFunc.
func Sorted[E any](seq iter.Seq[E], cmp func(a, b E) int) []E {
	s := slices.Collect(seq)
	By(s, cmp)
	return s
}

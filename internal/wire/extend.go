package wire

import "slices"

// Extend adds n zero elements to a table that lives long. It grows by an eighth, where append would leave up to half unused.
func Extend[S ~[]T, T any](s S, n int) S {
	if len(s)+n > cap(s) {
		s = append(slices.Grow(S(nil), len(s)+len(s)/8+n), s...) // with all that the allocator rounds up
	}
	return append(s, make(S, n)...)
}

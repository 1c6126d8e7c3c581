package link

const windowSize = 256

// A window remembers which of the last windowSize numbers have been seen. Numbers start at 1.
type window struct {
	newest uint32
	bits   [windowSize / 64]uint64
}

// has is also true for a number too old to tell.
func (w *window) has(n uint32) bool {
	return n <= w.newest && (w.newest-n >= windowSize || w.bits[n%windowSize/64]>>(n%64)&1 == 1)
}

// add marks n, and reports whether it is new.
func (w *window) add(n uint32) bool {
	if w.has(n) {
		return false
	}
	if n > w.newest {
		for i := range min(n-w.newest, windowSize) {
			stale := n - i
			w.bits[stale%windowSize/64] &^= 1 << (stale % 64)
		}
		w.newest = n
	}
	w.bits[n%windowSize/64] |= 1 << (n % 64)
	return true
}

// missing has bit i set if newest-1-i has not been seen.
func (w *window) missing() (bits uint32) {
	for i := range min(ackSpan, max(1, w.newest)-1) {
		n := w.newest - 1 - i
		bits |= uint32(^w.bits[n%windowSize/64]>>(n%64)&1) << i
	}
	return bits
}

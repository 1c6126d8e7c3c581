package packed

import "math/bits"

// An index chains the rows of each bucket from the last to the first, as LZ77 does. A chain ends where it leads past
// the first row, so dropping that one changes no chain.
type index struct {
	heads   []uint32      // the serial of each bucket's last row
	back    queue[uint32] // for each row, the distance to the one before it in its bucket
	dropped uint32        // the serial of row i is dropped+i+1, and wraps around
}

func newIndex(rows int) index { return index{heads: make([]uint32, 1<<bits.Len(uint(rows/2+1)))} }

func (x *index) full() bool { return x.back.len >= 2*len(x.heads) }

func (x *index) head(hash uint32) *uint32 {
	const goldenRatio = 0x9e3779b1
	return &x.heads[uint64(hash*goldenRatio)*uint64(len(x.heads))>>32]
}

// last is negative if the bucket is empty. Once serials have wrapped, an empty one may lead into another's chain.
func (x *index) last(hash uint32) int {
	if x.back.len > 0 {
		if i := *x.head(hash) - x.dropped - 1; i < uint32(x.back.len) {
			return int(i)
		}
	}
	return -1
}

func (x *index) before(i int) int { return i - int(*x.back.at(i)) }

func (x *index) push(hash uint32) {
	x.back.push(uint32(x.back.len - x.last(hash)))
	*x.head(hash) = x.dropped + uint32(x.back.len)
}

func (x *index) dropFirst() {
	x.back.dropFirst()
	x.dropped++
}

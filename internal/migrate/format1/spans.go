package format1

import (
	"cmp"
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

// A span is the numbers from one up to, but not including, another.
type span struct{ from, to uint64 }

func (s span) has(n uint64) bool { return s.from <= n && n < s.to }

// spans is a set of numbers. Its spans are in order and not empty. No method changes it in place.
type spans []span

func only(n uint64) spans { return spans{{n, n + 1}} }

func (list spans) has(n uint64) bool {
	i, _ := slices.BinarySearchFunc(list, n, func(s span, n uint64) int { return cmp.Compare(s.to, n+1) })
	return i < len(list) && list[i].has(n)
}

func (list spans) with(other spans) (joined spans) {
	all := slices.Concat(list, other)
	sorts.By(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range all {
		if last := len(joined) - 1; last >= 0 && s.from <= joined[last].to {
			joined[last].to = max(joined[last].to, s.to)
		} else if s.from < s.to {
			joined = append(joined, s)
		}
	}
	return joined
}

func (list spans) without(other spans) (rest spans) {
	for _, s := range list {
		for _, cut := range other {
			if to := min(cut.from, s.to); s.from < to {
				rest = append(rest, span{s.from, to})
			}
			s.from = max(s.from, cut.to)
		}
		if s.from < s.to {
			rest = append(rest, s)
		}
	}
	return rest
}

func (list spans) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	var last uint64
	for _, s := range list {
		b = binary.AppendUvarint(binary.AppendUvarint(b, s.from-last), s.to-s.from)
		last = s.to
	}
	return b
}

func readSpans(r *wire.Reader) (list spans) {
	var last uint64
	for range r.Int(r.Len()) {
		from := last + readNumber(r)
		last = from + readNumber(r)
		if last == from || last > maxNumber {
			r.Fail()
			return nil
		}
		list = append(list, span{from, last})
	}
	return list
}

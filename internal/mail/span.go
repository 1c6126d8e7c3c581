package mail

import (
	"cmp"
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// A span is the numbers from one up to, but not including, another.
type span struct{ from, to uint64 }

func only(n uint64) span { return span{n, n + 1} }

func (s span) has(n uint64) bool { return s.from <= n && n < s.to }

func covers(spans []span, n uint64) bool {
	return slices.ContainsFunc(spans, func(s span) bool { return s.has(n) })
}

func appendSpans(b []byte, spans []span) []byte {
	b = binary.AppendUvarint(b, uint64(len(spans)))
	var last uint64
	for _, s := range spans {
		b = binary.AppendUvarint(binary.AppendUvarint(b, s.from-last), s.to-s.from)
		last = s.to
	}
	return b
}

// readSpans reads spans that are in order and not empty.
func readSpans(r *wire.Reader, limit int) (spans []span) {
	var last uint64
	for range r.Int(limit) {
		from := last + readNumber(r)
		last = from + readNumber(r)
		if last == from || last > maxNumber {
			r.Fail()
			return nil
		}
		spans = append(spans, span{from, last})
	}
	return spans
}

// joinSpans sorts spans, and joins those that touch.
func joinSpans(spans []span) []span {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	var joined []span
	for _, s := range spans {
		if last := len(joined) - 1; last >= 0 && s.from <= joined[last].to {
			joined[last].to = max(joined[last].to, s.to)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// unite is joinSpans for lists that must not be changed.
func unite(lists ...[]span) []span { return joinSpans(slices.Concat(lists...)) }

// without returns the parts of s that lie outside the spans, which are in order.
func (s span) without(spans []span) (rest []span) {
	for _, other := range spans {
		if to := min(other.from, s.to); s.from < to {
			rest = append(rest, span{s.from, to})
		}
		s.from = max(s.from, other.to)
	}
	if s.from < s.to {
		rest = append(rest, s)
	}
	return rest
}

// pick returns the numbers that pass a test, which must give one answer between each edge and the next.
func pick(edges []uint64, test func(n uint64) bool) (picked []span) {
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i := 1; i < len(edges); i++ {
		if test(edges[i-1]) {
			picked = append(picked, span{edges[i-1], edges[i]})
		}
	}
	return joinSpans(picked)
}

func appendEdges(edges []uint64, spans ...span) []uint64 {
	for _, s := range spans {
		edges = append(edges, s.from, s.to)
	}
	return edges
}

package conversation

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"harborline.example/voltmesh/internal/wire"
)

// A span is the numbers from one to another in a run. A received message has its run and number from the inbox. The
// messages that one boot sends from the page are a run too.
type span struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

// without returns the parts of a span that some numbers leave.
func (s span) without(numbers []uint64) (parts []span) {
	numbers = slices.DeleteFunc(numbers, func(n uint64) bool { return n < s.From || n > s.To })
	slices.Sort(numbers)
	for _, n := range append(numbers, s.To+1) {
		if n > s.From {
			parts = append(parts, span{s.From, n - 1})
		}
		s.From = n + 1
	}
	return parts
}

// A strand is a run's messages with one name, or with everyone.
type strand struct {
	run  uint64
	with messageKey
}

const everyone = messageKey(0)

func strandOf(run uint64, with string) strand {
	if with == "" {
		return strand{run, everyone}
	}
	return strand{run, keyOf(with, "")}
}

// An extent is a span of a strand.
type extent struct {
	strand
	span
}

func (e extent) append(b []byte) []byte {
	b = binary.AppendUvarint(binary.BigEndian.AppendUint64(b, e.run), uint64(e.with))
	return binary.AppendUvarint(binary.AppendUvarint(b, e.From), e.To)
}

func parseExtents(data []byte) (list []extent) {
	r := wire.NewReader(data)
	for r.Len() > 0 {
		list = append(list, extent{strand{r.Uint64(), messageKey(r.Uvarint())}, span{r.Uvarint(), r.Uvarint()}})
		if r.Err() != nil {
			return nil
		}
	}
	return list
}

// extents has each strand's spans in order, and apart.
type extents map[strand][]span

func gather(list []extent) extents {
	all := extents{}
	for _, e := range slices.SortedFunc(slices.Values(list), func(e, f extent) int { return cmp.Compare(e.From, f.From) }) {
		if spans := all[e.strand]; len(spans) > 0 && e.From <= spans[len(spans)-1].To+1 {
			spans[len(spans)-1].To = max(spans[len(spans)-1].To, e.To)
		} else {
			all[e.strand] = append(spans, e.span)
		}
	}
	return all
}

func (all extents) cover(e extent) bool {
	return slices.ContainsFunc([]strand{e.strand, {e.run, everyone}}, func(s strand) bool {
		spans := all[s]
		i := sort.Search(len(spans), func(i int) bool { return spans[i].To >= e.To })
		return i < len(spans) && spans[i].From <= e.From
	})
}

package conversation

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/client"
)

// merger returns a put that also puts lost lines, and a function for the end. A message goes before the first that
// is newer. What is said of a sent one comes last.
func merger(put func(line), lost []line) (_ func(line), finish func()) {
	var sent, received, rest []line
	began := map[uint64]time.Time{} // by run
	for _, l := range lost {
		switch l.Kind {
		case client.EntrySent:
			sent = append(sent, l)
		case client.EntryReceived:
			if received = append(received, l); began[l.Run].IsZero() {
				began[l.Run] = l.At.Add(time.Duration(l.DelayS) * time.Second)
			}
		default:
			rest = append(rest, l)
		}
	}
	slices.SortStableFunc(sent, func(a, b line) int { return a.At.Compare(b.At) })
	slices.SortStableFunc(received, func(a, b line) int {
		return cmp.Or(began[a.Run].Compare(began[b.Run]), cmp.Compare(a.Number, b.Number))
	})
	withSent, finishSent := interleave(put, sent)
	withBoth, finishReceived := interleave(withSent, received)
	return withBoth, func() {
		finishReceived()
		finishSent()
		for _, l := range rest {
			put(l)
		}
	}
}

func interleave(put func(line), lost []line) (_ func(line), finish func()) {
	merge := func(l line) {
		for ; len(lost) > 0 && lost[0].before(l); lost = lost[1:] {
			put(lost[0])
		}
		put(l)
	}
	return merge, func() {
		for _, l := range lost {
			put(l)
		}
	}
}

// before goes by the numbers where it can, since times are only to the second.
func (l line) before(other line) bool {
	if l.Run != 0 && l.Run == other.Run {
		return l.Number < other.Number
	}
	return other.At.After(l.At) || l.Kind == other.Kind && other.At.Equal(l.At)
}

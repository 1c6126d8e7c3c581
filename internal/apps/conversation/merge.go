package conversation

import (
	"cmp"
	"slices"

	"harborline.example/voltmesh/client"
)

// merger returns a put that also puts lost lines, and a function for the end. A message goes before the first that
// is newer. What is said of a sent one comes last.
func merger(put func(line), lost []line) (_ func(line), finish func()) {
	var sent, received, rest []line
	for _, l := range lost {
		switch l.Kind {
		case client.EntrySent:
			sent = append(sent, l)
		case client.EntryReceived:
			received = append(received, l)
		default:
			rest = append(rest, l)
		}
	}
	slices.SortStableFunc(sent, func(a, b line) int { return cmp.Compare(a.tick(), b.tick()) })
	slices.SortStableFunc(received, func(a, b line) int { return a.Turn.compare(b.Turn) })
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

// before goes by the numbers where it can, since times are only to the second, and clocks go back.
func (l line) before(other line) bool {
	switch {
	case l.Run != 0 && l.Run == other.Run:
		return l.Number < other.Number
	case l.Kind == client.EntryReceived && other.Kind == l.Kind:
		return l.Turn.compare(other.Turn) < 0
	case l.Kind == client.EntrySent && other.Kind == l.Kind:
		return l.tick() <= other.tick()
	case l.Turn.ofInbox() && other.Turn.ofInbox():
		return l.Turn.compare(other.Turn) < 0 || l.Turn == other.Turn && l.Kind == client.EntryReceived
	case l.Kind == client.EntryReceived && other.Kind != client.EntrySent:
		return false
	}
	return other.At.After(l.At)
}

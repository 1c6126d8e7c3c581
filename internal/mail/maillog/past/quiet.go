package past

import (
	"maps"
	"slices"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
)

// A batch is quiet if it has no verdict, as is so of what a node accepts during an outage. A catch-up that misses only such
// batches is in doubt about what the node has sent, but knows all that it has taken. So it is blind, and the era goes on.

// mostQuiet is one Safe mark for each friend.
const mostQuiet = 64

// chooseEra takes whether all that is known to be missing is quiet.
func (e *Evidence) chooseEra(c *Choice, quiet bool) {
	switch t := &c.Proposal; {
	case e.Doubt == "":
		t.quiet = c.Newest.quiet
	case !quiet || len(e.Quiet) == 0 || e.unmeasured || len(e.Erased) > 0 || len(c.Newest.quiet) >= mostQuiet:
		t.Era = t.ID
	default:
		t.blind, t.quiet = t.ID, slices.Clone(c.Newest.quiet)
		for _, m := range e.Safe {
			if e.Quiet.Has(m) {
				t.quiet.Add(mark.Run{Mark: m, Last: m.Place})
			}
		}
	}
}

// missesOnly reports whether those runs fill every hole, and lead to each Safe mark.
func (h *history) missesOnly(runs mark.Set, s floors, safe []mark.Mark) bool {
	holes := slices.Compact(sorts.Sorted(maps.Values(h.hole), mark.Mark.Compare))
	for i := range holes {
		holes[i].Place = min(holes[i].Place, h.lastThatCounts(holes[i], safe))
	}
	for _, m := range append(holes, safe...) {
		for m.Term == h.term.ID && m.Place > 0 && !h.marks.Has(m) && !h.replaced(s, m) {
			i := slices.IndexFunc(runs, func(run mark.Run) bool { return run.Has(m) })
			if i < 0 {
				return false
			}
			m = h.precedes(runs[i].Mark, runs)
		}
	}
	return !h.missesKept(s)
}

// lastThatCounts returns the place up to which a lost verdict in a hole would matter. One that was never Safe was told to nobody,
// as in any lost tail. But a batch may be copied ahead of it, and a verdict there would count and may have passed it.
func (h *history) lastThatCounts(hole mark.Mark, safe []mark.Mark) (place uint64) {
	for _, m := range safe {
		if m.Term == hole.Term {
			place = max(place, m.Place)
		}
	}
	for _, f := range h.list {
		if place = max(place, f.Safe, f.witnessed); f.Place > hole.Place && (f.Judges || f.Trims) {
			return hole.Place
		}
	}
	return place
}

// precedes is like [Lineage.before], for a mark that may be the lost first of its boot.
func (h *history) precedes(m mark.Mark, lost mark.Set) mark.Mark {
	for _, run := range slices.Concat(h.marks, lost) {
		if run.Term == m.Term && run.Last+1 == m.Place {
			return run.End()
		}
	}
	return h.boots.before(m)
}

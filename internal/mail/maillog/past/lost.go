package past

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
)

// HasCaughtUp reports whether the log's term began with a catch-up.
func (t *Term) HasCaughtUp() bool { return t.ID != mark.FirstTerm(t.ID.Generation()) }

// Knows reports whether the log can tell all that it had in a term, from one key up to another.
func (t *Term) Knows(in mark.Term, from, to mark.Mark) bool {
	if in == t.ID || to.Less(from) {
		return true
	}
	lostSince := func(hole mark.Run) bool {
		since := t.missingSince(hole.Mark)
		return (since == 0 || in < since) && from.Less(t.Key(hole.End())) && !to.Less(t.Key(hole.Mark))
	}
	cameInPart := func(late tail) bool {
		return late.holes == nil && (in == late.Term || !t.descends(in)) && !t.hasAllOf(late.Run, from, to)
	}
	return (t.descends(in) || t.Had(in, from)) && !t.Unseen(batch.MarkOf(to)) &&
		!slices.ContainsFunc(t.holes, lostSince) && !slices.ContainsFunc(t.tails, cameInPart)
}

// hasAllOf reports whether each key of a tail, from one key up to another, is kept or replaced. What a tail lacked when
// it turned up is not among the holes.
func (t *Term) hasAllOf(keys mark.Run, from, to mark.Mark) bool {
	if keys.Term < from.Term || to.Term < keys.Term {
		return true
	}
	if keys.Term == from.Term {
		keys.Place = max(keys.Place, from.Place)
	}
	if keys.Term == to.Term {
		keys.Last = min(keys.Last, to.Place)
	}
	var have mark.Set // as if one boot had made them all, since a tail names only its last
	for _, run := range slices.Concat(t.Kept, t.replaced) {
		first := t.Key(run.Mark)
		have.Add(mark.Run{Mark: mark.Mark{Term: run.Term, Place: first.Place, Boot: keys.Boot}, Last: first.Place + run.Last - run.Place})
	}
	return have.Covers(keys)
}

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
	return (t.descends(in) || t.Had(in, from)) && !t.Unseen(batch.MarkOf(to)) && !slices.ContainsFunc(t.holes, lostSince)
}

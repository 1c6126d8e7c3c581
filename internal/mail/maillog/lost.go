package maillog

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/mark"
)

// HasCaughtUp reports whether the log's term began with a catch-up.
func (l *Log) HasCaughtUp() bool { return l.Term() != mark.FirstTerm(l.Term().Generation()) }

// Knows reports whether the log can tell all that it had in a term, from one key up to another.
func (l *Log) Knows(in mark.Term, from, to mark.Mark) bool {
	if in == l.Term() || to.Less(from) {
		return true
	}
	t := &l.state.term
	lostSince := func(hole mark.Run) bool {
		since := t.missingSince(hole.Mark)
		return (since == 0 || in < since) && from.Less(l.Key(hole.End())) && !to.Less(l.Key(hole.Mark))
	}
	return (l.descends(in) || l.Had(in, from)) && !t.unseen(MarkOf(to)) && !slices.ContainsFunc(t.holes, lostSince)
}

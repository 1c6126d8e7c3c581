package past

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/mark"
)

// Earlier lists the terms that are known to have begun before this one.
func (t *Term) Earlier() []mark.Term {
	terms := []mark.Term{mark.FirstTerm(t.ID.Generation())}
	for _, e := range t.ends {
		terms = append(terms, e.term)
	}
	return terms
}

// MayFollow reports whether a may have been made after b, though its term or its place is the earlier. Either they are on
// two sides of a fork, or a has turned up late from an image that may have run after b's term began.
func (t *Term) MayFollow(a, b mark.Mark) bool {
	if a.Term == b.Term {
		return slices.ContainsFunc(t.Forks(), func(f Fork) bool { return f.Lost(a) && f.Own(b) || f.Lost(b) && f.Own(a) })
	}
	_, unplaced := t.Late(a)
	return unplaced && t.Lacked(b.Term, t.Key(a))
}

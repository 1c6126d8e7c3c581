package past

import (
	"testing"

	"harborline.example/voltmesh/internal/mail/mark"
)

// A catch-up has seen only the first batch of a term, and more of it turns up at the next. A reader had read that term up to place 6.
func TestALogKnowsWhatAReaderHadOnlyWhereALateStretchIsWhole(t *testing.T) {
	for name, c := range map[string]struct {
		found string
		from  int
		knows bool
	}{
		"all of it":                {"A1 A2 A3 A4 A5 A6", 2, true},
		"with a gap":               {"A1 A2 A3 A5 A6", 2, false},
		"with a gap at its start":  {"A1 A4 A5 A6", 1, false},
		"from after the gap":       {"A1 A2 A3 A5 A6", 5, true},
		"with a gap after place 6": {"A1 A2 A3 A4 A5 A6 A8", 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			e := find(c.found)
			e.Terms = []HeldTerm{{Term: find("a1").Choose(nextTerm, nil).Proposal}}
			term := e.Choose(nextTerm, nil).Proposal
			if knows := term.Knows(mark.Term(0), boot('a', c.from).Mark, boot('a', 6).Mark); knows != c.knows {
				t.Errorf("of %s, from place %d, it knows: %v", c.found, c.from, knows)
			}
		})
	}
}

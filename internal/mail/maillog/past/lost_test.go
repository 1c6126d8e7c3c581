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

// Term 4 has kept a late stretch of term 2, whose trim carried place 1 of term 1.
func TestTheLogWentOnWithoutALateKeyOnlyInATermThatLackedIt(t *testing.T) {
	own, carried := mark.Mark{Term: 2, Place: 5}, mark.Mark{Term: 1, Place: 1}
	for name, c := range map[string]struct {
		third    end
		unplaced bool
		wentOn   bool
	}{
		"nothing was written in between": {end{term: 3}, false, false},
		"a term in between has records":  {end{term: 3, place: 1}, false, true},
		"a later term began without it":  {end{term: 5, place: 1, stray: true}, false, true},
		"it may be from an image":        {end{term: 3}, true, true},
	} {
		stretch := mark.Run{Mark: mark.Mark{Term: 2, Place: 1}, Last: 9}
		term := Term{ID: 6, horizon: horizon{
			ends:  []end{{term: 1}, {term: 2, place: 9, stray: true}, c.third},
			tails: []tail{{Run: stretch, holes: mark.Set{{Mark: carried, Last: 1}}, in: 4, unplaced: c.unplaced}, {Run: stretch, in: 4, unplaced: c.unplaced}},
		}}
		if term.WentOnWithout(own) != c.wentOn || term.WentOnWithout(carried) != c.wentOn {
			t.Errorf("%s: it went on without its own: %v, and the carried one: %v", name, term.WentOnWithout(own), term.WentOnWithout(carried))
		}
	}
}

func TestAnEarlierTermKnewAsMuchUnlessOlderRecordsCameBackInBetween(t *testing.T) {
	m, later := mark.Mark{Term: 2, Place: 5}, mark.Mark{Term: 4, Place: 5}
	late := func(of, in mark.Term) []tail {
		return []tail{{Run: mark.Run{Mark: mark.Mark{Term: of, Place: 7}, Last: 9}, in: in}}
	}
	for name, c := range map[string]struct {
		tails []tail
		stray bool
		forks branches
		knew  bool
	}{
		"nothing came late":                {knew: true},
		"older records came in between":    {tails: late(1, 3)},
		"older records came only after it": {tails: late(1, 5), knew: true},
		"more of its own term came":        {tails: late(2, 3), knew: true},
		"the log has not come from it":     {stray: true},
		"it has forked":                    {forks: branches{{term: 2, place: 9}}},
	} {
		term := Term{ID: 5, forks: c.forks, horizon: horizon{ends: []end{{term: 1}, {term: 2, stray: c.stray}, {term: 3}, {term: 4}}, tails: c.tails}}
		if term.KnewAsMuch(m, later) != c.knew || term.KnewAsMuch(later, m) {
			t.Errorf("%s: it knew as much: %v", name, !c.knew)
		}
	}
}

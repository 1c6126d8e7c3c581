package past

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
)

// after is the catch-up that follows a term. It also returns the kept batches of term 0.
func after(newest Term, e *Evidence) (next Term, kept string) {
	e.Terms, e.Held = []HeldTerm{{Term: newest}}, []Listing{{Set: e.Found.Marks}}
	chosen := e.Choose(nextTerm, nil)
	var names []string
	for _, b := range chosen.Kept {
		if b.Term == 0 {
			names = append(names, fmt.Sprintf("%c%d", b.Boot, b.Place))
		}
	}
	return chosen.Proposal, strings.Join(names, " ")
}

func TestWhatALostTrimReplacedCountsAgainThoughNoCatchUpHadFoundIt(t *testing.T) {
	for name, c := range map[string]struct{ catchUps, kept string }{
		"it found a part":          {"a1 a4/a3 | a1 a2 a3", "a1 a2 a3"},
		"it found none":            {"a4/a3 | a1 a2 a3", "a1 a2 a3"},
		"nor did the next":         {"a4/a3 | a4/a3 | a2 a3", "a2 a3"},
		"only the first found it":  {"a1 a2 a3 a4/a3 | a4/a3 | a2 a3", "a2 a3"},
		"of an earlier boot":       {"b4<a/a3 | a1 a2 a3", "a1 a2 a3"},
		"it turns up still later":  {"a4/a3 | a1 | a1 a2 a3", "a1 a2 a3"},
		"the trim was past a hole": {"a3/a1 +a3 | a1 a2 a3/a1", "a1 a2 a3"},
		"not while the trim lasts": {"a4/a3 | a4/a3 | a1 a2 a3 a4/a3", "a4"},
	} {
		var newest Term
		var kept string
		for found := range strings.SplitSeq(c.catchUps, "|") {
			newest, kept = after(newest, find(found))
		}
		if kept != c.kept {
			t.Errorf("%s: after %s it keeps %q, not %q", name, c.catchUps, kept, c.kept)
		}
	}
}

// A trim of the second term replaces a1 and a3. It never had a2.
func TestATrimDoesNotReplaceAHoleBelowItsFloor(t *testing.T) {
	for _, stale := range []string{"", "a3"} {
		second, _ := after(Term{}, find("a1 a3 +a3"))
		withTheTrim := func(batches string) *Evidence {
			e, first := find(batches), mark.Mark{Term: second.ID, Place: 1, Boot: 'a'}
			e.Found.Add(&batch.Batch{Run: mark.Run{Mark: first, Last: 1}}, batch.Header{Floor: boot('a', 3).Mark}.Append(nil, first), true)
			return e
		}
		third, _ := after(second, withTheTrim(stale))
		if _, kept := after(third, withTheTrim("a1 a2 a3")); kept != "a2" {
			t.Errorf("with %q left at a friend, it keeps %q", stale, kept)
		}
	}
}

// A half-open log goes through that list by an index.
func TestSurelyReplacedKeepsTheOrderOfWhatWasFound(t *testing.T) {
	e := find("a1 a2 a3")
	e.Terms = []HeldTerm{{}}
	slices.Reverse(e.Found.List)
	before := slices.Clone(e.Found.List)
	if e.SurelyReplaced(); !slices.Equal(e.Found.List, before) {
		t.Error("the list has another order")
	}
}

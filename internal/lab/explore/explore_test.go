package explore

import (
	"regexp"
	"strings"
	"testing"
)

// grid walks right or up from a corner, until it is at the other. One cell is a trap.
func grid(size uint8, trap [2]uint8) Space[[2]uint8] {
	expand := func(s *[2]uint8, visit func(Step, *[2]uint8, string)) string {
		for axis, text := range []string{"right to %d", "up to %d"} {
			next, broken := *s, ""
			if next[axis]++; next == trap {
				broken = "trapped"
			}
			if next[axis] < size {
				visit(Step{Text: text, N: int(next[axis])}, &next, broken)
			}
		}
		return ""
	}
	return Space[[2]uint8]{NewExpander: func() Expander[[2]uint8] { return expand }}
}

func TestEachWayARunCanEnd(t *testing.T) {
	safe, trapped := grid(200, [2]uint8{}), grid(3, [2]uint8{2, 0})
	const trace = "trapped (4 states), 0 s\n    right to 1\n    right to 2\n"
	for _, c := range []struct {
		run      Run
		o        Options
		want     string
		surprise bool
	}{
		{Run{System: safe}, Options{}, "holds in all 40000 states", false},
		{Run{System: safe, Fails: true}, Options{}, "no counterexample", true},
		{Run{System: safe}, Options{Bits: 15}, TableFull, true},
		{Run{System: trapped}, Options{}, trace, true},
		{Run{System: trapped, Fails: true, Breaks: "trapped"}, Options{}, trace, false},
		{Run{System: trapped, Fails: true, Breaks: "something else"}, Options{}, trace, true},
		{Run{System: trapped, Fails: true, Restored: safe}, Options{Restore: true}, "holds", false},
		{Run{System: trapped, Walks: 100}, Options{}, "trapped in 100 random runs", true},
		{Run{System: safe, Walks: 100}, Options{Walks: 3}, "holds in 3 random runs", false},
	} {
		if c.o.Match, c.o.Limit = regexp.MustCompile(""), 1e5; c.o.Bits == 0 {
			c.o.Bits = 18
		}
		var out strings.Builder
		checked, surprises := Check(&out, []Run{c.run}, c.o)
		if checked != 1 || (surprises == 1) != c.surprise || !strings.Contains(out.String(), c.want) {
			t.Errorf("want %q, and a surprise: %v. Got:\n%s", c.want, c.surprise, &out)
		}
	}
}

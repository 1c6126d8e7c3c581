package judge

import (
	"fmt"
	"strings"
	"unicode"
)

// Verdict gives the counts and what was set apart, and then each broken check with up to that many examples. Findings at a blind node come
// under their own heading.
func (r Result) Verdict(examples int) string {
	var b strings.Builder
	if r.Offered > 0 {
		fmt.Fprintf(&b, "  %d offered, %d accepted, %d read, %d repeats accepted, %d unknown, %d erased\n",
			r.Offered, r.Accepted, r.Read, r.Repeats, r.Unknown, r.Erased)
	}
	if r.Reoffered > 0 {
		fmt.Fprintf(&b, "  Erased, offered again, and timed from then: %d\n", r.Reoffered)
	}
	if r.NotDue > 0 {
		fmt.Fprintf(&b, "  Unread behind the flood, and not yet due at the end: %d\n", r.NotDue)
	}
	if len(r.Doubted) > 0 {
		fmt.Fprintf(&b, "  Set apart, as they may have reached a node that then restarted without its keepers: %d\n", len(r.Doubted))
		list(&b, r.Doubted, examples)
	}
	for _, blind := range []bool{false, true} {
		heading := "  Broken:\n"
		if blind {
			heading = "  Broken after a blind start, for which docs/promises.md has exceptions and the interface has none:\n"
		}
		for _, check := range Checks {
			var cases []string
			for _, f := range r.Findings {
				if f.Check == check && f.Blind == blind {
					cases = append(cases, f.What)
				}
			}
			if len(cases) == 0 {
				continue
			}
			fmt.Fprintf(&b, "%s    [%s] %s: %d\n", heading, check.Promise, check.Rule, len(cases))
			list(&b, cases, examples)
			heading = ""
		}
	}
	return b.String()
}

func list(b *strings.Builder, cases []string, examples int) {
	for _, what := range cases[:min(len(cases), examples)] {
		fmt.Fprintf(b, "      %s\n", printable(what))
	}
}

// printable keeps what a node wrote from driving the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, text)
}

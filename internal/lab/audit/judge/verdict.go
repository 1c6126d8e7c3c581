package judge

import (
	"fmt"
	"strings"
	"unicode"
)

// A Tally counts findings by their kind.
type Tally [kinds]int

// Add counts a result's findings.
func (t *Tally) Add(r Result) {
	for _, f := range r.Findings {
		t[f.Kind]++
	}
}

func (t Tally) String() string {
	var parts []string
	for kind, count := range t {
		parts = append(parts, fmt.Sprintf("%s: %d", Kind(kind), count))
	}
	return strings.Join(parts, "; ")
}

// Verdict gives the counts, and then each broken check with up to that many examples: the worst kind first, and last
// what is counted apart.
func (r Result) Verdict(examples int) string {
	var b strings.Builder
	if r.Offered > 0 {
		fmt.Fprintf(&b, "  %d offered, %d accepted, %d read, %d repeats accepted, %d cancels, %d unknown, %d erased\n",
			r.Offered, r.Accepted, r.Read, r.Repeats, r.Cancels, r.Unknown, r.Erased)
	}
	if r.Reoffered > 0 {
		fmt.Fprintf(&b, "  Erased, offered again, and timed from then: %d\n", r.Reoffered)
	}
	if r.NotDue > 0 {
		fmt.Fprintf(&b, "  Unread behind the flood, and not yet due at the end: %d\n", r.NotDue)
	}
	for kind := range kinds {
		list(&b, "Broken, "+kind.String(), r.Findings, examples, func(f Finding) bool { return f.Kind == kind })
	}
	for _, excuse := range []Excuse{theLimit, branches, halfOpen, outside} {
		list(&b, "Counted apart, "+string(excuse), r.Apart, examples, func(f Finding) bool { return f.Excuse == excuse })
	}
	return b.String()
}

// list writes the wanted findings under a heading, check by check.
func list(b *strings.Builder, heading string, findings []Finding, examples int, wanted func(Finding) bool) {
	heading = "  " + heading + ":\n"
	for _, check := range Checks {
		var cases []string
		for _, f := range findings {
			if f.Check == check && wanted(f) {
				cases = append(cases, f.What)
			}
		}
		if len(cases) == 0 {
			continue
		}
		fmt.Fprintf(b, "%s    [%s] %s: %d\n", heading, check.Promise, check.Rule, len(cases))
		heading = ""
		for _, what := range cases[:min(len(cases), examples)] {
			fmt.Fprintf(b, "      %s\n", printable(what))
		}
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

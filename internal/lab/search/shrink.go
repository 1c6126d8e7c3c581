package search

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/lab/scenario"
)

var particulars = regexp.MustCompile(`(?s)^.*\): |[0-9.]+|\n.*`)

// gist is what went wrong, without the who and when.
func (p Problem) gist() string { return p.Kind + particulars.ReplaceAllString(p.What, "") }

// Shrink takes faults and rows out of a failed trial for as long as its first problem stays.
func Shrink(failed Result) Result {
	gist := failed.Problems[0].gist()
	fails := func(faults []scenario.Fault, rows []scenario.Row) bool {
		s := *failed.Scenario
		s.Faults, s.Traffic = possible(&s, slices.Clone(faults)), rows
		result := Trial{failed.Seed, failed.Shape, &s}.Run()
		same := slices.ContainsFunc(result.Problems, func(p Problem) bool { return p.gist() == gist }) && attended(&s)
		if same {
			failed = result
		}
		return same
	}
	for size := 0; size != len(failed.Faults)+len(failed.Traffic); {
		size = len(failed.Faults) + len(failed.Traffic)
		thin(failed.Faults, func(faults []scenario.Fault) bool { return fails(faults, failed.Traffic) })
		thin(failed.Traffic, func(rows []scenario.Row) bool { return fails(failed.Faults, rows) })
	}
	return failed
}

// attended reports whether every client reads its inbox in the end.
func attended(s *scenario.Scenario) bool {
	neglects := map[int]bool{}
	for _, f := range s.Faults {
		switch f.Action {
		case scenario.Neglect:
			neglects[f.Target] = true
		case scenario.Attend:
			delete(neglects, f.Target)
		}
	}
	return len(neglects) == 0
}

// thin tries a list without each half, then each quarter and so on, and goes on from any that will do.
func thin[T any](list []T, willDo func([]T) bool) {
	for size := len(list); size > 0; size /= 2 {
		for end := len(list); end > 0; end -= size {
			if rest := slices.Concat(list[:max(0, end-size)], list[end:]); willDo(rest) {
				list = rest
			}
		}
	}
}

// Story lists a trial's links, then its faults and rows in order of time.
func (t Trial) Story() string {
	var b strings.Builder
	name := func(v int) string { return t.Nodes[v].Name }
	for _, l := range t.Links {
		fmt.Fprintf(&b, "link %s %s: %s, %d kbit/s, loss %g%s%s\n", name(l.A), name(l.B), l.Delay, l.KbitPerS, l.Loss,
			only(l.UnknownRate, ", rate not known"), only(l.OnlyADials, ", only the first dials"))
	}
	for faults, row := t.Faults, 0; len(faults) > 0 || row < len(t.Traffic); {
		if len(faults) > 0 && (row == len(t.Traffic) || faults[0].At <= t.Traffic[row].At) {
			fmt.Fprintf(&b, "%9.4f s  %s\n", faults[0].At.Seconds(), t.describe(faults[0]))
			faults = faults[1:]
			continue
		}
		r := t.Traffic[row]
		fmt.Fprintf(&b, "%9.4f s  row %d: %s to %s, %d bytes, deadline %s\n", r.At.Seconds(), row, name(r.From), name(r.To), r.Bytes, r.Deadline)
		row++
	}
	return b.String()
}

func (t Trial) describe(f scenario.Fault) string {
	if !f.Action.OnLink() {
		return fmt.Sprintf("%s %s", f.Action, t.Nodes[f.Target].Name) + only(f.PowerCut, " by a power cut") +
			only(f.Step != 0, " by "+f.Step.String()) + only(f.Share != 0, fmt.Sprintf(", %g of the records", f.Share))
	}
	l := t.Links[f.Target]
	return fmt.Sprintf("%s %s %s", f.Action, t.Nodes[l.A].Name, t.Nodes[l.B].Name) +
		only(f.Way == scenario.FromA, " forth") + only(f.Way == scenario.FromB, " back") +
		only(f.Action == scenario.Disturb, fmt.Sprintf(" %+v", f.Air))
}

func only(when bool, text string) string {
	if when {
		return text
	}
	return ""
}

package search

import (
	"regexp"
	"slices"

	"harborline.example/voltmesh/internal/lab/scenario"
)

var particulars = regexp.MustCompile(`(?s)^.*\): |[0-9.]+|\n.*`)

// gist is what went wrong, without the who and when.
func (p Problem) gist() string {
	return string(p.Harm) + p.Kind + particulars.ReplaceAllString(p.What, "")
}

// Shrink takes faults and rows out of a failed trial for as long as its worst problem stays.
func Shrink(failed Result) Result {
	gist := failed.Problems[0].gist()
	fails := func(faults []scenario.Fault, rows []scenario.Row) bool {
		s, trial := *failed.Scenario, failed.Trial
		s.Faults, s.Traffic, trial.Scenario = possible(&s, slices.Clone(faults)), rows, &s
		result := trial.Run()
		same := slices.ContainsFunc(result.Problems, func(p Problem) bool { return p.gist() == gist })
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

// thin tries a list without each half, then each quarter and so on, and goes on from any that will do. It tries no
// more than mostParts parts, since a fault that needs thousands of rows would take a run for each.
func thin[T any](list []T, willDo func([]T) bool) {
	const mostParts = 128
	for size := len(list); size > 0 && len(list) <= size*mostParts; size /= 2 {
		for end := len(list); end > 0; end -= size {
			if rest := slices.Concat(list[:max(0, end-size)], list[end:]); willDo(rest) {
				list = rest
			}
		}
	}
}

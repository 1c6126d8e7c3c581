package report

import (
	"maps"
	"slices"
)

// promisedResumeS is the time in which mail must move again once a path is up.
const promisedResumeS = 30

var meanings = map[string]string{
	"lost":           "an accepted message neither arrived nor failed.",
	"duplicated":     "a message entered an inbox twice.",
	"misdelivered":   "a message reached the wrong node, or named the wrong sender.",
	"corrupted":      "a message arrived with other bytes than were sent.",
	"reordered":      "a message overtook an earlier one between the same two nodes.",
	"false_status":   "a node told its client something untrue, or told it too late.",
	"over_hop_limit": "a message crossed more than 512 links.",
	"late_resume":    "a message had not arrived, or an offer was refused, when a path had joined its two ends for 30 s.",
	"overload_drops": "a relay discarded mail for lack of room.",
}

// Explanations say what each violation in the report means, and why a long resume was none.
func (r *Report) Explanations() (lines []string) {
	for _, key := range slices.Sorted(maps.Keys(r.Violations.ByKey())) {
		lines = append(lines, key+" means that "+meanings[key])
	}
	if slowest := r.ResumeMaxTimelyS; slowest != nil && *slowest > promisedResumeS && r.Violations.LateResume == 0 {
		lines = append(lines, "A resume was unfinished or took over 30 s, and yet broke no promise. That is so if the run ended first, "+
			"if more mail was waiting than its links could carry, or if a node had lost its disk and was waiting for a friend.")
	}
	return lines
}

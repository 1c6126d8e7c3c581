package check

import (
	"slices"
	"strconv"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
)

// groupsOf divides the mail by a key for each row, and measures each part as the headline measures the whole.
func groupsOf[K comparable](j *judge, eligible samples, keyOf func(row int) K) map[K]report.Group {
	keys, groups := make([]K, len(j.messages)), map[K]report.Group{}
	for row := range j.messages {
		keys[row] = keyOf(row)
		g, answer := groups[keys[row]], j.messages[row].answer
		if answer != history.Skipped {
			g.Offered++
		}
		if answer.Refused() {
			g.Refused++
		}
		groups[keys[row]] = g
	}
	parts := map[K]samples{}
	for _, s := range eligible {
		parts[keys[s.row]] = append(parts[keys[s.row]], s)
	}
	for key, part := range parts {
		g := groups[key]
		g.Eligible, g.P50Ms, g.P99Ms = len(part), new(part.quantile(500)), new(part.quantile(990))
		if arrived := slices.DeleteFunc(part, func(s sample) bool { return s.delay == forever }); len(arrived) > 0 {
			g.ArrivedP99Ms = new(arrived.quantile(990))
		}
		groups[key] = g
	}
	return groups
}

// measureGroups reports the latency for each deadline, and that of the mail which no stalling disk has at either end.
func (j *judge) measureGroups(eligible samples) {
	j.r.ByDeadline = groupsOf(j, eligible, func(row int) string {
		return strconv.FormatFloat(j.s.Traffic[row].Deadline.Seconds(), 'f', -1, 64)
	})
	if len(j.h.Measures.Stalling) == 0 {
		return
	}
	stalls := make([]bool, len(j.s.Nodes))
	for _, node := range j.h.Measures.Stalling {
		stalls[node] = true
	}
	j.r.BetweenSteadyDisks = new(groupsOf(j, eligible, func(row int) bool {
		return stalls[j.s.Traffic[row].From] || stalls[j.s.Traffic[row].To]
	})[false])
}

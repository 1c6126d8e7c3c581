package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	ageWithin    = time.Second
	longestOff   = 40 * 24 * time.Hour // that a node counts
	longestStart = 10 * time.Second    // for which it waits for a friend
	unmended     = 3 * time.Second     // a smaller error is left alone
	drift        = 50
)

// checkAge checks that a read dates its message between the offer and its answer. A node that kept it through a
// restart may be out by what its clock has hidden, and by no more.
func (j *judge) checkAge(row int, read history.Read) {
	m, r := &j.messages[row], j.s.Traffic[row]
	accepted, latest := read.At-read.Age, read.At
	if m.answer == history.Accepted {
		latest = max(m.answered, m.repeated)
	}
	within := func(older, younger time.Duration) bool {
		return m.offered-ageWithin-older <= accepted && accepted <= latest+ageWithin+younger
	}
	switch {
	case read.Age == 0 || within(0, 0):
	case within(j.ageSlack(r, m.offered, read.At)):
		j.limit(report.UnmeasuredTime)
	default:
		j.falseState(row, report.Wrong, read.At, "read %s with the age %s", moment(read.At), read.Age)
	}
}

func (j *judge) ageSlack(r scenario.Row, first, last time.Duration) (older, younger time.Duration) {
	for node := range j.lives {
		if l := &j.lives[node]; node != r.From && node != r.To && !r.Couriers || !l.stepsBetween(dawn, last+1) {
			continue
		}
		early, late := j.lives[node].deadlineSlack(first, last, longestOff)
		if early+late > 0 { // a friend that corrects it errs towards too young
			younger += longestStart + last/drift
		}
		if node == r.To && j.witnessed(node, first, last, false) || node == r.From && j.witnessed(node, first, last, true) {
			early, late = min(early, unmended+last/drift), 0
		}
		older, younger = older+early, younger+late
	}
	return older, younger
}

// witnessed reports whether a node kept its disk between two times, and had the same run of some friend in reach in each of
// its own. A sender must have had it from each start on, since the letter may leave at any time.
func (j *judge) witnessed(node int, first, last time.Duration, sender bool) bool {
	l := &j.lives[node]
	return l.lost(first, last) > last && slices.ContainsFunc(j.edges[node], func(e scenario.Edge) bool {
		from, until := first-resumeWithin, forever
		for _, off := range l.off {
			if off.To < first || off.From > last {
				continue
			}
			if !j.couldCopy(node, e, resumeWithin, from, min(until, off.From)) {
				return false
			}
			if from = off.To; sender {
				until = min(from, last) + resumeWithin
			}
		}
		return j.lives[e.Friend].absent.UpThrough(first-resumeWithin, last) && j.couldCopy(node, e, resumeWithin, from, min(until, max(last, min(from, last)+resumeWithin)))
	})
}

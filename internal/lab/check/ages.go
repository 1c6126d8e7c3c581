package check

import (
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
)

const (
	ageWithin    = time.Second
	longestOff   = 40 * 24 * time.Hour // that a node counts
	longestStart = 10 * time.Second    // for which it waits for a friend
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
	keepers := []life{j.lives[r.From], j.lives[r.To]}
	if r.Couriers {
		keepers = j.lives
	}
	within := func(older, younger time.Duration) bool {
		return m.offered-ageWithin-older <= accepted && accepted <= latest+ageWithin+younger
	}
	switch {
	case read.Age == 0 || within(0, 0):
	case within(ageSlack(keepers, m.offered, read.At)):
		j.limit(report.UnmeasuredTime)
	default:
		j.falseState(row, report.Wrong, read.At, "read %s with the age %s", moment(read.At), read.Age)
	}
}

func ageSlack(keepers []life, first, last time.Duration) (older, younger time.Duration) {
	for i := range keepers {
		if !keepers[i].stepsBetween(dawn, last+1) {
			continue
		}
		early, late := keepers[i].deadlineSlack(first, last, longestOff)
		if older, younger = older+early, younger+late; early+late > 0 { // a friend that corrects it errs towards too young
			younger += longestStart + last/drift
		}
	}
	return older, younger
}

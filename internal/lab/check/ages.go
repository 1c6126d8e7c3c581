package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const ageWithin = time.Second

// checkAge checks that a read dates its message between the offer and its answer, unless a clock that timed it has been set.
func (j *judge) checkAge(row int, read history.Read) {
	m, r := &j.messages[row], j.s.Traffic[row]
	accepted, latest := read.At-read.Age, read.At
	if m.answer == history.Accepted {
		latest = max(m.answered, m.repeated)
	}
	stepped := func(l life) bool {
		return slices.ContainsFunc(l.steps, func(step scenario.Fault) bool { return step.At <= read.At })
	}
	setWhileOff := func(l life) bool { return stepped(l) && !l.off.UpThrough(m.offered, read.At) }
	from, to := j.lives[r.From], j.lives[r.To]
	switch {
	case read.Age == 0 || m.offered-ageWithin <= accepted && accepted <= latest+ageWithin:
	case setWhileOff(from), setWhileOff(to), r.Couriers && slices.ContainsFunc(j.lives, stepped):
		j.limit(report.UnmeasuredTime)
	default:
		j.falseState(row, report.Wrong, read.At, "read %s with the age %s", moment(read.At), read.Age)
	}
}

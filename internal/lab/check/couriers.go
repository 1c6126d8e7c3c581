package check

import (
	"iter"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// The figures in what is promised of couriers.
const (
	handOverWithin = 35 * time.Second
	courierFriends = 4
	pouchLetters   = 256
	pouchBytes     = 256 << 10
)

// leftBlindly reports whether a courier may have been given a row for a history that its destination had already lost.
// That is not so if its ends were together from 30 s before its offer until 30 s after, or its sender has had no link since.
func (j *judge) leftBlindly(row int, by time.Duration) bool {
	r, offered := j.s.Traffic[row], j.messages[row].offered
	return r.Couriers && !throughout(j.toDeliver(r, false), offered-resumeWithin, offered+resumeWithin) &&
		slices.ContainsFunc(j.edges[r.From], func(e scenario.Edge) bool { return j.mayHaveLinked(e.Link, offered, by) })
}

// knewOf reports whether a row's sender must have heard of a loss at its destination: a letter that it wrote after that
// was delivered before this one's offer, and it has lost nothing itself.
func (j *judge) knewOf(row int, theirs loss, by time.Duration) bool {
	r := j.s.Traffic[row]
	return !slices.ContainsFunc(j.lives[r.From].losses, func(own loss) bool { return own.To <= by }) &&
		slices.ContainsFunc(j.rowsFrom()[r.From], func(other int) bool {
			m := &j.messages[other]
			return j.s.Traffic[other].To == r.To && m.state == history.Delivered && theirs.caughtUp < m.offered && m.settled < j.messages[row].offered
		})
}

// checkCarried checks that a row arrived, and that its sender heard so, as soon as any one courier owed that.
// It leaves out runs in which disks or clocks fail, as those may cost a courier any time.
func (j *judge) checkCarried(row int) {
	m, r := &j.messages[row], j.s.Traffic[row]
	if !r.Couriers || r.From == r.To || m.answer != history.Accepted || m.damaged || !j.fitsAPouch(row) ||
		slices.ContainsFunc(j.lives, func(l life) bool { return len(l.losses)+len(l.full)+len(l.steps)+len(l.unread) > 0 }) {
		return
	}
	from, to, late := &j.lives[r.From], &j.lives[r.To], &j.r.Violations.LateResume
	deadline, _ := j.deadline(row, min(m.left, j.h.End))
	for courier, inReach := range j.couriersOf(r) {
		// Its 35 s begin once the two have had their 30.
		handed := earliest(m.answered, j.h.End, shifted(inReach, -resumeWithin), inReach, shifted(inReach, handOverWithin-resumeWithin), j.apart(r, handOverWithin))
		if handed == forever {
			continue
		}
		met := earliest(handed+handOverWithin, min(deadline, to.inboxUntil)-resumeWithin, j.path(courier, r.To))
		if met == forever {
			continue
		}
		j.r.Counts["owed_by_couriers"]++
		if m.arrived > met+resumeWithin && !to.unseen(m.arrived) {
			j.broken(late, "late_resume", report.Late, row, met, "%s should have had it, and had a path to its destination %s; it arrived %s", j.name(courier), moment(met), moment(m.arrived))
			return
		}
		back := earliest(met+resumeWithin, from.outcomesUntil-resumeWithin, j.path(courier, r.From))
		if back != forever && m.settled > back+resumeWithin && !from.unseen(m.settled) {
			j.falseState(row, report.Late, back, "%s should have had its receipt, and had a path to its sender %s; it settled %s", j.name(courier), moment(back), moment(m.settled))
			return
		}
	}
}

// fitsAPouch reports whether all that may still have been waiting before a row asks for couriers, and its sender's mail is within their limits.
func (j *judge) fitsAPouch(row int) bool {
	r, letters, bytes := j.s.Traffic[row], 0, 0
	for _, other := range j.rowsFrom()[r.From] {
		if o, m := j.s.Traffic[other], &j.messages[other]; (m.answer == history.Accepted || m.unsure) && m.settled >= r.At {
			if letters, bytes = letters+1, bytes+o.Bytes; o.To == r.To && !o.Couriers && m.offered <= j.messages[row].answered && m.left >= r.At {
				return false
			}
		}
	}
	return letters <= pouchLetters && bytes <= pouchBytes
}

// couriersOf yields those that are sure to be offered a row, each with what it takes to be in its sender's reach.
func (j *judge) couriersOf(r scenario.Row) iter.Seq2[int, need] {
	return func(yield func(int, need) bool) {
		for _, e := range j.edges[r.From] {
			if len(j.edges[r.From]) <= courierFriends && e.Friend != r.To && j.s.Links[e.Link].Usable() && !yield(e.Friend, clearOf(j.timeline.Links[e.Link])) {
				return
			}
		}
		for v, node := range j.s.Nodes {
			if node.Shelter && v != r.From && v != r.To && !yield(v, j.path(r.From, v)) {
				return
			}
		}
	}
}

// shifted is met if a need is, that much later.
func shifted(n need, by time.Duration) need {
	return func(from time.Duration) time.Duration {
		if at := n(from + by); at != forever {
			return at - by
		}
		return forever
	}
}

// apart is met if no path joins a row's ends for that long.
func (j *judge) apart(r scenario.Row, span time.Duration) need {
	return func(from time.Duration) time.Duration {
		for from != forever {
			joined := j.joined.first(true, r.From, r.To, from, from+span)
			if joined == forever {
				break
			}
			from = j.joined.first(false, r.From, r.To, joined, j.h.End)
		}
		return from
	}
}

package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/report"
)

// A light sender has no more than this waiting, on a link, with the row in question.
const lightBytes = 2 * (pieceBytes + pieceOverhead)

// newsOfRoom is how long senders may need to hear that a backlog has gone.
const newsOfRoom = 5 * time.Second

// A wait is a row that was refused, or had not arrived, when its needs had held for resumeWithin.
type wait struct {
	row         int
	since, last time.Duration // the first and the last time at which those 30 s may have begun
	from, until time.Duration // a cut's queue must touch these times to count
	harm        report.Harm
}

// An excuse is what the queues at a row's cuts make of its wait. Unless that is exempt, it ends the violation's text.
type excuse string

const (
	exempt      excuse = "exempt"
	none        excuse = ""
	lightSender excuse = "; a light sender must not wait behind a backlog"
	standstill  excuse = "; its backlog had not begun to move"
	pastBacklog excuse = "; its backlog needed less time"
)

// excuseFor exempts a row that met a flood. One that met a backlog is due 30 s after a perfect queue would have passed that.
func (j *judge) excuseFor(w wait) excuse {
	m, r := &j.messages[w.row], j.s.Traffic[w.row]
	refused, least := m.answer.Refused(), backlogForWaiting
	if refused {
		least = backlogForRefusal
	}
	var met []backlog
	for q := range j.overload.known(r.From, r.To) {
		flooded := slices.ContainsFunc(q.floods, func(f flood) bool { return f.peak >= least && f.From <= w.until && f.To >= w.from })
		for _, b := range q.backlogs {
			if b.From <= w.until && (b.To >= w.from || refused && b.To >= w.from-resumeWithin && b.gone >= w.from-newsOfRoom) {
				met = append(met, b)
				flooded = flooded && (refused || b.closed <= m.offered) // or the cut closed on it, and it is stranded
			}
		}
		if flooded {
			return exempt
		}
	}
	if len(met) == 0 {
		return none
	}
	stranded, passed, begins := j.demands()[w.row].stranded, dawn, w.since
	for _, b := range met {
		stranded, passed = stranded || !refused && m.offered < b.closed, max(passed, b.To)
		if r.Bytes > pieceBytes { // senders that take turns piece by piece finish their first letters together
			begins = max(begins, w.since+b.round)
		}
	}
	moved := slices.ContainsFunc(met, func(b backlog) bool { return b.moved <= begins+resumeWithin || b.closed > w.since })
	overdue := func(from time.Duration) bool { return earliest(from, w.last, j.toDeliver(r, false)...) != forever }
	switch {
	case !stranded && j.isLight(w.row):
		return lightSender
	case refused:
		return exempt
	case stranded && !moved && j.isFirst(w.row, w.since) && (begins == w.since || overdue(begins)):
		return standstill
	case overdue(max(w.since, passed)):
		return pastBacklog
	}
	return exempt
}

// waitingAt reports whether a row had been accepted and could cross by a time, and had neither arrived nor failed.
func (j *judge) waitingAt(row int, at time.Duration) bool {
	m, d := &j.messages[row], &j.demands()[row]
	return d.accepted && d.joins <= at && at < min(m.arrived, m.left)
}

// isLight reports whether a row's sender had little waiting when it offered that, and nothing that was stranded.
func (j *judge) isLight(row int) bool {
	r := j.s.Traffic[row]
	bytes, own := wireBytes(r.Bytes), j.rowsFrom()[r.From]
	place, _ := slices.BinarySearch(own, row)
	for _, earlier := range slices.Backward(own[:place]) {
		if j.waitingAt(earlier, r.At) {
			if bytes += wireBytes(j.s.Traffic[earlier].Bytes); bytes > lightBytes || j.demands()[earlier].stranded {
				return false
			}
		}
	}
	return bytes <= lightBytes
}

// isFirst reports whether no earlier row between the same ends was waiting at a time.
func (j *judge) isFirst(row int, at time.Duration) bool {
	r := j.s.Traffic[row]
	own := j.rowsFrom()[r.From]
	place, _ := slices.BinarySearch(own, row)
	for _, earlier := range slices.Backward(own[:place]) {
		if j.s.Traffic[earlier].To == r.To && j.waitingAt(earlier, at) {
			return false
		}
	}
	return true
}

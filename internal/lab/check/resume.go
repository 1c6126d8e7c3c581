package check

import (
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// checkResumed checks that a row was not refused or kept waiting once a path had been up for resumeWithin.
func (j *judge) checkResumed(row int) {
	m, r := &j.messages[row], j.s.Traffic[row]
	if m.answer == history.Skipped || m.excused || m.damaged {
		return
	}
	// The 30 s of an unbroken path must start between first and last.
	early, _ := j.lives[r.From].deadlineSlack(m.offered, min(m.left, j.h.End), r.Deadline)
	first, last := m.offered, min(m.arrived-1, m.offered+r.Deadline-early, m.erased, j.h.End)-resumeWithin
	switch {
	case m.answer.Refused():
		first, last = m.answered-resumeWithin, m.answered-resumeWithin
	case m.answer == history.NoAnswer && m.arrived == forever:
		last = min(last, first) // the offer may have died with its node
	}
	if first > last {
		return
	}
	since := j.steadySince(r, first, last, j.lives[r.To].unread)
	if since == forever {
		return
	}
	backlog := backlogForWaiting
	if m.answer.Refused() {
		backlog = backlogForRefusal
	}
	exempt := func() bool { return j.overload.exempts(r.From, r.To, m.offered, since+resumeWithin, backlog) }
	if exempt() {
		j.r.Exempt++
		return
	}
	// A later row may lead to an overloaded cut that this one crosses too, so its verdict waits for all of them.
	j.lateRows = append(j.lateRows, func() {
		switch late := &j.r.Violations.LateResume; {
		case exempt():
			j.r.Exempt++
		case j.dilemmas && j.lateForAReason(row, since, last+resumeWithin):
		case m.answer.Refused():
			j.violation(late, "late_resume", j.aboutRow(row), "refused (%s) %s, when a path had been up for 30 s", m.answer, moment(m.answered))
		default:
			j.violation(late, "late_resume", j.aboutRow(row), "a path was up for 30 s, starting %s; it arrived %s, and ended as %s",
				moment(since), moment(m.arrived), m.state)
		}
	})
}

// steadySince finds the earliest time from first to last at which resumeWithin begins in which one path joins a
// row's ends, both can write to their disks, and none of the other outages falls. A full disk stops no relay.
func (j *judge) steadySince(r scenario.Row, first, last time.Duration, other scenario.Outages) time.Duration {
	unable := other.Union(j.lives[r.From].full).Union(j.lives[r.To].full)
	for {
		since := j.steady().first(true, r.From, r.To, first, last)
		if since == forever || unable.UpThrough(since, since+resumeWithin) {
			return since
		}
		first = unable.Next(since).To
	}
}

// measureResume finds the longest wait from two ends being joined again to the first of their waiting messages
// arriving. A wait also ends if they are parted again.
func (j *judge) measureResume() {
	j.r.ResumeMaxS, j.r.SlowestResume = j.longestResume(0)
	j.r.ResumeMaxTimelyS, _ = j.longestResume(resumeWithin)
}

// longestResume counts only messages that had at least that much of their deadline left when the ends were joined.
func (j *judge) longestResume(left time.Duration) (seconds *float64, example *report.Example) {
	type rejoin struct {
		from, to int
		at       time.Duration
	}
	type wait struct {
		row    int
		length time.Duration
	}
	waits := map[rejoin]wait{}
	for row := range j.messages {
		m, r := &j.messages[row], j.s.Traffic[row]
		if m.answer != history.Accepted || m.excused || m.erased != forever {
			continue
		}
		last := min(m.arrived, m.offered+r.Deadline, j.h.End)
		for parted := j.joined.first(false, r.From, r.To, m.offered, last); parted <= last; {
			at := j.joined.first(true, r.From, r.To, parted, last)
			if at == forever || at+left > m.offered+r.Deadline {
				break
			}
			parted = j.joined.first(false, r.From, r.To, at, min(m.arrived, j.h.End))
			w, key := wait{row, forever}, rejoin{r.From, r.To, at}
			if end := min(parted, m.arrived); end != forever {
				w.length = end - at
			}
			if old, ok := waits[key]; !ok || w.length < old.length {
				waits[key] = w
			}
		}
	}
	worst, since := wait{row: -1}, time.Duration(0)
	for key, w := range waits {
		if w.length > worst.length || w.length == worst.length && (w.row < worst.row || w.row == worst.row && key.at < since) {
			worst, since = w, key.at
		}
	}
	seconds = new(min(worst.length.Seconds(), report.Never))
	if worst.row >= 0 {
		e := j.aboutRow(worst.row)
		e.What = "joined again " + moment(since).String() + "; it arrived " + moment(j.messages[worst.row].arrived).String()
		example = &e
	}
	return seconds, example
}

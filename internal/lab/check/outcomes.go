package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// takeOutcomes follows each message's state, and checks that every change is one that the promises allow.
func (j *judge) takeOutcomes() {
	// An offer that got no answer, and never arrived, may still have a state under an id that no client knows.
	spare := map[int]int{}
	for row, m := range j.messages {
		if m.answer == history.NoAnswer && m.arrived == forever {
			spare[j.s.Traffic[row].From]++
		}
	}
	twins := map[int]int{}
	for row := range j.messages {
		if j.dilemmas && j.twinned(row) {
			twins[j.s.Traffic[row].From]++
		}
	}
	nameless := map[sentID]bool{}
	for _, o := range j.h.Outcomes {
		key := sentID{o.Node, o.ID}
		if row, known := j.rowOf[key]; known {
			j.change(row, o)
		} else if !nameless[key] {
			nameless[key] = true
			if spare[o.Node]--; spare[o.Node] < 0 && !j.dilemma(DilemmaRepeat, func() bool { return -spare[o.Node] <= twins[o.Node] }) {
				j.falseStatus(j.aboutNode(o.Node, o.At), "reported %s %s for a message that it never accepted", o.State, moment(o.At))
			}
		}
	}
}

func (j *judge) change(row int, o history.Outcome) {
	m, r, at := &j.messages[row], j.s.Traffic[row], moment(o.At)
	bit := uint8(1) << o.State
	early, _ := j.lives[r.From].deadlineSlack(m.offered, o.At, r.Deadline)
	m.told = o.At
	switch {
	case o.State == history.Pending && m.state == history.Pending:
		return
	case m.seen&bit != 0 && j.lives[r.From].lost(m.offered, forever) <= o.At:
		// A node that lost its disk can't know how far its client had read, so it may say the same things again.
		j.r.Counts["outcomes_repeated"]++
		return
	case j.dilemma(DilemmaOutcome, func() bool { return j.outcomeLost(r, m, o) }):
		return
	case o.State == history.Expired && m.state == history.Delivered && j.dilemma(DilemmaUndone, func() bool { return j.undone(r, m, o.At) }):
		return
	case o.State == history.Garbled:
		j.falseStatus(j.aboutRow(row), "a state or reason that is not defined was reported %s", at)
		return
	case o.State == m.state:
		j.falseStatus(j.aboutRow(row), "reported %s a second time %s", o.State, at)
		return
	case !m.state.Open() || o.State == history.Pending:
		j.falseStatus(j.aboutRow(row), "changed from %s to %s %s", m.state, o.State, at)
		return
	case o.State != history.Delivered && o.At < m.offered+r.Deadline-early:
		j.falseStatus(j.aboutRow(row), "failed as %s %s, before its deadline %s", o.State, at, moment(m.offered+r.Deadline))
	case o.State == history.Unknown:
		j.checkUnknown(row, o.At)
	}
	m.state, m.seen, m.left = o.State, m.seen|bit, min(m.left, o.At)
	if !o.State.Open() {
		m.settled = o.At
	}
}

// checkUnknown checks that a message became unknown only for lost history: the
// destination's disk went after the offer, and its friends' copies were erased too or were out of its reach.
func (j *judge) checkUnknown(row int, at time.Duration) {
	m, r := &j.messages[row], j.s.Traffic[row]
	lost := j.lives[r.To].lost(m.offered, at) <= at && (j.erasedAt(r.To, m.offered, at, true) || j.forgot(r.To, m.offered, at))
	switch {
	case lost:
	case j.dilemma(DilemmaUnknown, func() bool { return m.arrived == forever && j.unknowable(r, m, at) }):
		m.unknowable = true
	default:
		j.falseStatus(j.aboutRow(row), "unknown %s, but the destination had lost no history since the offer", moment(at))
	}
}

// checkFate checks that a message's last state is true, and came in time.
func (j *judge) checkFate(row int) {
	m, r := &j.messages[row], j.s.Traffic[row]
	if m.state == history.Expired && m.arrived != forever && !j.dilemma(DilemmaUndone, func() bool { return j.undone(r, m, m.settled) }) {
		j.falseStatus(j.aboutRow(row), "expired %s, but it arrived %s", moment(m.settled), moment(m.arrived))
	}
	if m.answer != history.Accepted {
		return
	}
	j.count(m.state)
	missing := m.arrived == forever && !m.damaged
	// A destination whose history was erased can't tell whether it took a message, so it must not take it again.
	m.excused = missing && m.state != history.Expired && j.erasedAt(r.To, m.offered, min(m.settled, j.h.End), true)
	if m.state.Open() && j.senderErased(r, m) {
		m.erased = j.lives[r.From].lost(max(m.tried, m.told), m.answered) // a sender that speaks of it still has a copy
	}
	if m.excused && m.state == history.Delivered || m.erased != forever {
		j.r.Erased++
	}
	end := min(j.h.End, m.erased) // what fell due before the erasure is still owed
	lost := &j.r.Violations.Lost
	if m.state == history.Delivered && missing && !m.excused && !j.unreadable(r.To, m) {
		j.violation(lost, "lost", j.aboutRow(row), "it never arrived, and never failed")
		j.falseStatus(j.aboutRow(row), "delivered %s, but it never arrived", moment(m.settled))
	}
	_, late := j.lives[r.From].deadlineSlack(m.offered, min(m.left, j.h.End), r.Deadline)
	deadline := m.answered + r.Deadline + late
	switch due := j.lives[r.From].due(deadline); {
	case m.left <= due || due > end:
	case j.dilemma(DilemmaHeld, func() bool { return j.heldAway(r.From, m.offered, due-resumeWithin, due) }):
	case j.dilemma(SlowCopies, func() bool { // it was still catching up
		return !j.lives[r.From].off.UpThrough(due-failWithin-resumeWithin-1, due) && m.left <= due+j.copyTime(r, due-resumeWithin, due)
	}):
	case m.left == forever && missing:
		j.violation(lost, "lost", j.aboutRow(row), "it never arrived, and was still pending after its deadline %s", moment(deadline))
	default:
		j.falseStatus(j.aboutRow(row), "its deadline was %s and an outcome was due %s; the first came %s", moment(deadline), moment(due), moment(m.left))
	}
	if last := min(m.settled-1, end) - resumeWithin; m.seen&(1<<history.Unconfirmed) != 0 && m.left <= last {
		if since := j.steadySince(r, m.left, last, nil); since != forever &&
			!j.dilemma(DilemmaHeld, func() bool { return j.heldAway(r.From, m.offered, since, since+resumeWithin) }) &&
			!j.dilemma(SlowCopies, func() bool { return j.copiesExplain(r, since, min(m.settled, j.h.End)) }) {
			j.falseStatus(j.aboutRow(row), "still unconfirmed 30 s after its ends were joined %s; it settled %s", moment(since), moment(m.settled))
		}
	}
}

// senderErased reports whether the scenario erased every copy that a message's sender made. One that says it made
// fewer than it would like is given time to notice that a friend is back, but those that it claims must be gone.
func (j *judge) senderErased(r scenario.Row, m *message) bool {
	lostACopy := func(e scenario.Edge) bool {
		outage := j.timeline.Links[e.Link].Next(m.offered)
		inReach := j.s.Links[e.Link].Usable() && (outage.From > m.offered || outage.To <= m.answered)
		return inReach && j.lives[e.Friend].lost(m.tried, m.answered) != forever
	}
	maybeAlone := m.copies <= 1 || m.copies == keepers && slices.ContainsFunc(j.edges[r.From], lostACopy)
	return j.erasedAt(r.From, m.tried, m.answered, maybeAlone) || maybeAlone && j.erasedAt(r.From, m.tried, m.answered, false)
}

// unreadable reports whether a delivered message may still lie in an inbox that its client had no chance to read.
func (j *judge) unreadable(node int, m *message) bool {
	l, down := &j.lives[node], j.timeline.Nodes[node].Next(m.offered)
	couldTakeIt := down.From > m.offered || down.To <= m.settled
	return couldTakeIt && !l.absent.UpAt(j.h.End) && l.due(j.attendedFrom(node, m.settled)) > j.h.End
}

// attendedFrom is the end of the last neglect of a node's inbox, or that time if it is later.
func (j *judge) attendedFrom(node int, at time.Duration) time.Duration {
	if unread := j.lives[node].unread; len(unread) > 0 {
		return max(at, unread[len(unread)-1].To)
	}
	return at
}

func (j *judge) count(state history.State) {
	switch state {
	case history.Pending:
		j.r.Pending++
	case history.Delivered:
		j.r.Delivered++
	case history.Expired:
		j.r.Expired++
	case history.Unconfirmed:
		j.r.Unconfirmed++
	case history.Unknown:
		j.r.Unknown++
	}
	j.r.Failed = j.r.Expired + j.r.Unconfirmed + j.r.Unknown
}

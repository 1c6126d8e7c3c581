package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A node that starts can't tell whether its disk is old. If a friend that may hold the truth stays out of reach,
// it must go on without it, and then no node can keep every promise: whatever it does is right for one disk and
// wrong for the other. These are the keys under which JudgeApartFromDilemmas counts what follows from that.
const (
	// DilemmaUnknown is a message that its destination could not rule out having taken. It never arrived, or only once
	// the missing friends were back.
	DilemmaUnknown = "dilemma_unknown"
	// DilemmaOutcome is a message that was called unconfirmed or unknown after its final state had gone with the disk.
	DilemmaOutcome = "dilemma_outcome"
	// DilemmaGivenUp is a message that never arrived, because its sender could no longer tell its place in the order.
	DilemmaGivenUp = "dilemma_given_up"
	// DilemmaRepeat is a read of, or a state for, the first try of a repeated offer whose key had gone with the disk.
	DilemmaRepeat = "dilemma_repeat"
	// DilemmaHeld is a message or an outcome that was late, or was overtaken, while its only copy may have been with
	// that friend.
	DilemmaHeld = "dilemma_held"
	// DilemmaUndone is a message that arrived again, or expired, after its arrival was erased from every disk.
	DilemmaUndone = "dilemma_undone"
	// SlowCopies is no dilemma, but the price of two keepers. It is a message or a verdict that was late by no more
	// than large messages took to be copied over a slow or very long way.
	SlowCopies = "slow_copies"
)

// Dilemmas lists the keys.
var Dilemmas = []string{DilemmaUnknown, DilemmaOutcome, DilemmaGivenUp, DilemmaRepeat, DilemmaHeld, DilemmaUndone, SlowCopies}

// A start that lasts less than this need not have decided anything.
const leastStart = 5 * time.Second

// JudgeApartFromDilemmas is like Judge, but puts those cases in the report's counts and not among its violations.
func JudgeApartFromDilemmas(s *scenario.Scenario, h *history.History) (*report.Report, error) {
	return judgeRun(s, h, true)
}

// dilemma counts a case, if dilemmas are set apart and it is one.
func (j *judge) dilemma(key string, is func() bool) bool {
	if !j.dilemmas || !is() {
		return false
	}
	j.r.Counts[key]++
	return true
}

// lateForAReason counts a row that was refused, or that waited from since until end, if it is one of the cases.
func (j *judge) lateForAReason(row int, since, end time.Duration) bool {
	m, r := &j.messages[row], j.s.Traffic[row]
	if m.answer.Refused() {
		return j.dilemma(SlowCopies, func() bool {
			return m.answer == history.CatchingUp && j.copiesExplain(r, since, end) ||
				m.answer == history.Busy && j.copyTime(r, since, end) > resumeWithin
		})
	}
	if m.unknowable {
		return true // counted when it failed
	}
	held := func(node int) bool { return j.heldAway(node, m.offered, since, since+resumeWithin) }
	over := min(m.arrived, m.settled, j.h.End)
	return j.dilemma(DilemmaUnknown, func() bool {
		return j.unknowable(r, m, over) && (j.lacksFriend(r.To, end-resumeWithin, end+1) || m.arrived == forever && j.leftBehind(row, end))
	}) ||
		j.dilemma(DilemmaGivenUp, func() bool { return m.arrived == forever && j.unordered(row, over) }) ||
		j.dilemma(DilemmaHeld, func() bool { return held(r.From) || m.settled < m.arrived && held(r.To) }) ||
		j.dilemma(SlowCopies, func() bool { return j.copiesExplain(r, since, end) })
}

// startedBlind reports whether a node started between two times, and had no way to learn all of its history:
// some friend was out of reach by every path, or may have lost or failed to write what it held.
func (j *judge) startedBlind(node int, first, last time.Duration) bool {
	l := &j.lives[node]
	return slices.ContainsFunc(l.off, func(off scenario.Span) bool {
		if off.To < first || off.To > last {
			return false
		}
		start := off.To
		end := min(start+resumeWithin, l.off.Next(start).From, last)
		return slices.ContainsFunc(j.edges[node], func(e scenario.Edge) bool {
			return end-start >= leastStart && !j.joined.throughout(node, e.Friend, start, end-1) || j.mayLackCopy(e, off.From, end)
		})
	})
}

// mayLackCopy reports whether a friend's disk went or was full before end, with no time to be given a new copy
// before the copy's owner was killed.
func (j *judge) mayLackCopy(e scenario.Edge, killed, end time.Duration) bool {
	friend := &j.lives[e.Friend]
	unrepaired := func(until time.Duration) bool { return !upFor(j.timeline.Links[e.Link], resumeWithin, until, killed) }
	return slices.ContainsFunc(friend.losses, func(loss scenario.Span) bool { return loss.To <= end && unrepaired(loss.To) }) ||
		slices.ContainsFunc(friend.full, func(full scenario.Span) bool { return full.From <= end && unrepaired(full.To) })
}

// unknowable reports whether a message's destination could not rule out having taken it. Either it started blind
// after the offer, or it had before, and a restart since has hidden which of the two came first.
func (j *judge) unknowable(r scenario.Row, m *message, at time.Duration) bool {
	since := m.offered - failWithin
	if !j.lives[r.From].off.UpThrough(since, at) || !j.lives[r.To].off.UpThrough(since, at) {
		since = dawn
	}
	return len(j.lives[r.To].losses) > 0 && j.lives[r.To].losses[0].To <= at && j.startedBlind(r.To, since, at)
}

// leftBehind reports whether a message whose destination started blind may have been given up before a time, although
// the friends then came back: a copy was gone for good, or later mail between its ends came while one was away.
func (j *judge) leftBehind(row int, by time.Duration) bool {
	r := j.s.Traffic[row]
	gone := func(off scenario.Span) bool {
		return off.To <= by && slices.ContainsFunc(j.edges[r.To], func(e scenario.Edge) bool { return j.mayLackCopy(e, off.From, by) })
	}
	return slices.ContainsFunc(j.lives[r.To].off, gone) || j.hasFellow(row, func(other int) bool {
		return other > row && j.messages[other].offered <= by && j.lacksFriend(r.To, j.messages[other].offered-resumeWithin, by)
	})
}

// hasFellow reports whether another row between the same ends may have been accepted, and meets a condition.
func (j *judge) hasFellow(row int, meets func(other int) bool) bool {
	r := j.s.Traffic[row]
	for other, o := range j.s.Traffic {
		if m := &j.messages[other]; other != row && o.From == r.From && o.To == r.To && (m.answer == history.Accepted || m.unsure) && meets(other) {
			return true
		}
	}
	return false
}

// forgot reports whether a node lost its disk between two times, and then started blind.
func (j *judge) forgot(node int, first, last time.Duration) bool {
	lost := j.lives[node].lost(first, forever)
	return lost <= last && j.startedBlind(node, lost, last)
}

// outcomeLost reports whether an outcome takes back a final state that its sender may have lost. It never turns one
// of delivered and expired into the other.
func (j *judge) outcomeLost(r scenario.Row, m *message, o history.Outcome) bool {
	if m.state.Open() || o.State != history.Unconfirmed && (o.State == history.Unknown) == (m.state == history.Unknown) {
		return false
	}
	// A deadline makes a node show what it knows, though large messages may still stand before that at its keepers.
	lost := j.lives[r.From].lost(m.settled, m.settled)
	return j.forgot(r.From, m.settled, o.At) ||
		lost <= o.At && (j.erasedAt(r.From, m.settled, m.settled, true) || lost-m.settled < j.copyTime(r, m.settled-resumeWithin, lost))
}

// unordered reports whether a message's sender has restarted since the offer, and has at some time lost its disk and
// started blind. It may then have had boots of which it knows nothing, whose mail this message must not follow.
// That matters only if another boot did send to the same destination.
func (j *judge) unordered(row int, at time.Duration) bool {
	m, from := &j.messages[row], j.s.Traffic[row].From
	l := &j.lives[from]
	return !l.off.UpThrough(m.offered, at) && len(l.losses) > 0 && j.startedBlind(from, l.losses[0].To, at) && j.hasFellow(row, func(other int) bool {
		o := &j.messages[other]
		return o.offered <= at && !l.off.UpThrough(min(m.offered, o.offered), max(m.answered, o.answered))
	})
}

// twinned reports whether a row may have been accepted twice, under two ids.
func (j *judge) twinned(row int) bool {
	m := &j.messages[row]
	return m.unsure && m.answer == history.Accepted && j.forgot(j.s.Traffic[row].From, m.offered, m.answered)
}

// heldAway reports whether a node lost what it wrote at a time, and a friend was out of reach at some moment in
// which the node ran, from first to last.
func (j *judge) heldAway(node int, written, first, last time.Duration) bool {
	l := &j.lives[node]
	lost := l.lost(written, forever)
	if lost > last {
		return false
	}
	first = max(first, l.off.Next(lost).To)
	return first <= last && j.lacksFriend(node, first, last)
}

// lacksFriend reports whether a friend of a node was out of reach by every path at some moment from first to last.
func (j *judge) lacksFriend(node int, first, last time.Duration) bool {
	return slices.ContainsFunc(j.edges[node], func(e scenario.Edge) bool { return !j.joined.throughout(node, e.Friend, first, last) })
}

// undone reports whether, by a time, a rollback had put the destination back before a message's arrival, and its
// keepers' copies were gone too. Nothing is then left to show that its disk is old. An empty disk looks like that of
// a new node, which misleads only a sender that was killed before it had written down where the message went.
func (j *judge) undone(r scenario.Row, m *message, by time.Duration) bool {
	restarted := !j.lives[r.From].off.UpThrough(m.offered, by)
	erased := j.erasedAt(r.To, m.offered, m.arrived, true) || j.erasedAt(r.To, m.arrived, m.arrived, true)
	return erased && slices.ContainsFunc(j.lives[r.To].losses, func(loss scenario.Span) bool {
		return (loss.From != dawn || restarted) && loss.From <= m.arrived && m.arrived <= loss.To && loss.To <= by
	})
}

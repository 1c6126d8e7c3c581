package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// orphaned reports whether, by a time, each end of a message had lost a disk that may have had its only record of it.
// The sender must have lost its own since the offer. The destination's may be from before, if no clock can show that.
func (j *judge) orphaned(row int, by time.Duration) bool {
	r, offered := &j.s.Traffic[row], j.messages[row].offered
	return r.From != r.To && slices.ContainsFunc(j.lives[r.From].losses, func(own loss) bool {
		return offered <= own.To && own.To <= by && j.blind(r.From, own)
	}) && slices.ContainsFunc(j.lives[r.To].losses, func(own loss) bool {
		return own.To <= by && (j.blind(r.To, own) || j.inDoubt(r.To, own)) && !j.timedAfter(row, own, by)
	})
}

// blind reports whether a friend may have relayed for a node without storing anything, with no time to make that good
// before a loss. After a restart, the friend itself cannot tell.
func (j *judge) blind(node int, own loss) bool {
	return slices.ContainsFunc(j.edges[node], func(e scenario.Edge) bool { return j.unsteady(node, e, own) })
}

func (j *judge) unsteady(node int, e scenario.Edge, own loss) bool {
	friend := &j.lives[e.Friend]
	return !j.strangers(e.Link, own.caughtUp) && slices.ContainsFunc(slices.Concat(friend.off, friend.full, j.unlistedBy(e)), func(spell scenario.Span) bool {
		return spell.From <= own.caughtUp && !j.couldCopy(node, e, resumeWithin+j.copyTime(node, e), spell.To, own.killed)
	})
}

// timedAfter reports whether clocks must show a message to be younger than its destination's loss. The destination has run
// since before the offer, and so has a friend that the sender had heard.
func (j *judge) timedAfter(row int, own loss, by time.Duration) bool {
	r, offered := &j.s.Traffic[row], j.messages[row].offered
	const drift = 10 // both clocks may be off by 2%, and each note of one adds its own margin
	before := offered - (by-offered)/drift - time.Second
	over := own.To
	if own.image {
		over = own.caughtUp
	}
	return over <= before && j.lives[r.To].off.UpThrough(before, by) && slices.ContainsFunc(j.edges[r.From], func(e scenario.Edge) bool {
		return j.couldCopy(r.From, e, resumeWithin, offered-resumeWithin, j.messages[row].answered) && j.lives[e.Friend].absent.UpThrough(offered, by)
	})
}

// passedOrphan reports whether, by a time, a message had come back on a disk that a blind catch-up did without, after later
// mail to its destination. That has then forgotten any verdict.
func (j *judge) passedOrphan(row int, by time.Duration) bool {
	r, offered := &j.s.Traffic[row], j.messages[row].offered
	losses := j.lives[r.From].losses
	for i, back := range losses {
		passed := func(own loss) bool {
			return back.From <= own.To && j.blind(r.From, own) && slices.ContainsFunc(j.rowsFrom()[r.From], func(later int) bool {
				m := &j.messages[later]
				return later != row && j.s.Traffic[later].To == r.To && own.To <= max(m.answered, m.repeated) && m.offered <= back.To
			})
		}
		if offered <= back.From && back.To <= by && slices.ContainsFunc(losses[:i], passed) {
			return true
		}
	}
	return false
}

// forgotTerm reports whether each friend had kept a node's earlier catch-up only in memory and restarted, before a further
// loss. By a time, all their clocks must have gone back, and the node's too.
func (j *judge) forgotTerm(node int, own loss, by time.Duration) bool {
	slow := func(v int) bool {
		return slices.ContainsFunc(j.lives[v].steps, func(f scenario.Fault) bool { return f.At <= by && f.Step < 0 })
	}
	return slow(node) && slices.ContainsFunc(j.lives[node].losses, func(earlier loss) bool {
		return earlier.killed < own.killed && !slices.ContainsFunc(j.edges[node], func(e scenario.Edge) bool {
			friend := &j.lives[e.Friend]
			return !slow(e.Friend) || friend.failing.UpThrough(earlier.To, min(earlier.caughtUp, own.killed)) || friend.off.UpThrough(earlier.To, by) || !j.unsteady(node, e, own)
		})
	})
}

// readAloneAndLost reports whether, by a time, a destination had lost a message that was read while none of its friends
// could write. An acknowledgement makes such a one delivered with no copy.
func (j *judge) readAloneAndLost(row int, by time.Duration) bool {
	m, to := &j.messages[row], j.s.Traffic[row].To
	return j.firstLoss(to, m.arrived, func(own loss) bool {
		return own.From <= m.arrived && j.erases(to, own, m.offered, m.arrived, 0) && !slices.ContainsFunc(j.edges[to], func(e scenario.Edge) bool {
			spell := j.lives[e.Friend].failing.Next(m.offered)
			return spell.From > m.offered || spell.To < own.killed
		})
	}) <= by
}

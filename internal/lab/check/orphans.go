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
	return slices.ContainsFunc(j.lives[r.From].losses, func(own loss) bool {
		return offered <= own.To && own.To <= by && j.blind(r.From, own)
	}) && slices.ContainsFunc(j.lives[r.To].losses, func(own loss) bool {
		return own.To <= by && (j.blind(r.To, own) || j.inDoubt(r.To, own)) && !j.timedAfter(row, own, by)
	})
}

// blind reports whether a friend may have relayed for a node without storing anything, with no time to make that good
// before a loss. After a restart, the friend itself cannot tell.
func (j *judge) blind(node int, own loss) bool {
	return slices.ContainsFunc(j.edges[node], func(e scenario.Edge) bool {
		friend := &j.lives[e.Friend]
		return !j.strangers(e.Link, own.caughtUp) && slices.ContainsFunc(slices.Concat(friend.off, friend.full, j.unlistedBy(e)), func(spell scenario.Span) bool {
			return spell.From <= own.caughtUp && !j.couldCopy(node, e, resumeWithin+j.copyTime(node, e), spell.To, own.killed)
		})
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

package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// This file says what a half-open sender can know of its old rows, from the friends that are in reach.

// inHand reports whether a row's sender surely had its record back, from its start after a loss until a time. The row had
// copies at two friends, and at most one friend was ever out of reach, slow or short of room.
func (j *judge) inHand(row int, own loss, until time.Duration) bool {
	m, node := &j.messages[row], j.s.Traffic[row].From
	l := &j.lives[node]
	off, unsure := l.off.Next(own.killed-1), 0
	for _, e := range j.edges[node] {
		outages := j.timeline.Links[e.Link].Union(j.lives[e.Friend].full)
		if !j.prompt(node, e) || j.cramped(node, e) || len(j.lives[e.Friend].losses) > 0 ||
			!outages.UpThrough(m.offered, off.From-1) || !outages.UpThrough(off.To+resumeSlack, until) {
			unsure++
		}
	}
	return len(l.losses) == 1 && !own.image && m.copies > keepers && m.answered < own.killed && unsure < keepers
}

// toldAFriend reports whether some friend was in reach, with room, while a row waited at its sender, and again from the start after
// a loss until a time. That friend either had a note of the row or could have been given one, so no limit lets later mail pass.
func (j *judge) toldAFriend(row int, own loss, until time.Duration) bool {
	m, node := &j.messages[row], j.s.Traffic[row].From
	off := j.lives[node].off.Next(own.killed - 1)
	return !own.image && m.answer == history.Accepted && m.answered < own.killed && slices.ContainsFunc(j.edges[node], func(e scenario.Edge) bool {
		friend := &j.lives[e.Friend]
		return j.prompt(node, e) && friend.lost(dawn, until) > until && j.couldCopy(node, e, resumeWithin, m.answered-resumeWithin, off.From-1) &&
			j.timeline.Links[e.Link].Union(friend.full).UpThrough(off.To+resumeSlack, until)
	})
}

// resumeSlack keeps the moment of a start out of a span that follows it.
const resumeSlack = time.Millisecond

// endFollowed reports whether a row had ended before a loss, and each friend with its record has that of its end too.
func (j *judge) endFollowed(row int, own loss) bool {
	m, node := &j.messages[row], j.s.Traffic[row].From
	return m.left < own.killed && !slices.ContainsFunc(j.edges[node], func(e scenario.Edge) bool {
		copied := m.left + secondCopyWithin + j.copyTime(node, e)
		return copied > own.killed || !j.timeline.Links[e.Link].Union(j.lives[e.Friend].full).UpThrough(m.offered, copied) ||
			j.cramped(node, e) || len(j.lives[e.Friend].losses) > 0
	})
}

// behindOldRow reports whether a half-open sender may take an earlier row to the same name for pending, so that this one waits.
func (j *judge) behindOldRow(row int, own loss) bool {
	r := j.s.Traffic[row]
	return slices.ContainsFunc(j.rowsFrom()[r.From], func(other int) bool {
		o, losses := &j.messages[other], j.lives[r.From].losses
		next := slices.IndexFunc(losses, func(first loss) bool { return o.offered <= first.To })
		return other != row && j.s.Traffic[other].To == r.To && (o.answer == history.Accepted || o.unsure) && o.offered <= own.To &&
			!j.endFollowed(other, losses[next])
	})
}

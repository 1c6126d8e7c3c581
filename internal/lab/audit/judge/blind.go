package judge

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// bothLost finds when each end of a letter had lost a disk that may have had its only record of it, if that was by a
// time, or never. The destination's loss may be from before the offer, unless clocks that have run on must show that.
func (w *world) bothLost(from, to string, offered, by record.Time) record.Time {
	first := never
	for _, own := range w.losses[from] {
		if from == to || own.to < offered || by < own.to || !w.friendRestarted(from, own) {
			continue
		}
		for _, theirs := range w.losses[to] {
			unsure := w.friendRestarted(to, theirs) || len(w.missing(to, theirs, -never, never, min(theirs.opens, by), false)) > 0
			if theirs.to <= by && unsure && !w.timed(from, to, theirs, offered, by) {
				first = min(first, max(own.to, theirs.to))
			}
		}
	}
	return first
}

// friendRestarted reports whether a friend started again before a node had caught up from a loss, and had not been
// linked for 30 s between the two. That friend cannot know whether it relayed for the node while it could not write.
func (w *world) friendRestarted(node string, l loss) bool {
	return slices.ContainsFunc(w.friends[node], func(friend string) bool {
		linked := func(t record.Time) bool { return w.answering[pair(node, friend)].upThrough(t, t+resumeWithin) }
		return slices.ContainsFunc(w.starts[friend], func(start record.Time) bool {
			return start <= l.opens && w.first(start, l.to, linked) == never
		})
	})
}

// timed reports whether the destination has run since it was over a loss, well before an offer, and a friend of the sender too.
func (w *world) timed(from, to string, l loss, offered, by record.Time) bool {
	before := offered - (by-offered)/10 - time.Second // for the clocks' drift
	return l.opens <= before && w.nodes[to].upThrough(before, by) &&
		slices.ContainsFunc(w.inReach(from, offered-resumeWithin, offered), func(friend string) bool { return w.nodes[friend].upThrough(offered, by) })
}

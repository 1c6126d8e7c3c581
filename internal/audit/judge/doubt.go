package judge

import (
	"slices"

	"harborline.example/voltmesh/internal/audit/record"
)

// The friends that hold copies of a node's mail, if that many are in reach.
const keepers = 2

// A doubt is a time in which a restarted destination cannot know whether it took a letter before it stopped. It runs
// from the start until a friend that would know is in reach. A disk does not show that it is old, so section 9 of the
// design has the node neither deliver the letter nor call it expired. journal/audit-rules.md gives the reasons.
type doubt span

// lasting reports whether the node could not find out within the 30 s. Only then may it give the letter up.
func (d doubt) lasting() bool { return d.from+resumeWithin <= d.to }

// doubts finds them from the faults alone. There are none about a letter that cannot have reached an earlier boot.
func (j *judge) doubts(f *fate) (doubts []doubt) {
	if f.From == f.To || len(j.stops[f.To]) == 0 {
		return nil
	}
	reached := j.earliest(f.From, f.To, f.taken)
	if reached > f.taken+f.Deadline {
		return nil
	}
	for _, stop := range j.stops[f.To] {
		if reached < stop.from {
			doubts = append(doubts, doubt{stop.to, j.witnessed(f.To, reached, stop)})
		}
	}
	return doubts
}

// witnessed is when a node that had stopped must have had a keeper in reach again, whichever friends had been its
// keepers since a time.
func (w *world) witnessed(node string, since record.Time, stop stop) record.Time {
	if takeover := stop.asked - resumeWithin; len(w.inReach(node, takeover, stop.asked-1)) > 0 {
		since = max(since, takeover)
	}
	var backs []record.Time
	for _, friend := range w.friends[node] {
		if w.surelyDown[pair(node, friend)].nextUp(since) >= stop.from {
			continue
		}
		back := w.firstJoined(node, friend, stop.to)
		if lost := w.lost(friend, since, stop.from); lost <= back && w.firstJoined(node, friend, lost) >= stop.from {
			back = never // it lost its copy, and can have got no other
		}
		backs = append(backs, back)
	}
	if len(backs) == 0 {
		return stop.to
	}
	slices.Sort(backs)
	return backs[max(0, len(backs)-keepers)]
}

// mayBeUnknown reports whether a doubt forced that answer. It must have lasted, and must still have stood when the
// letter's 30 s for settling began. Its end may go unnoticed for 30 s. There is no doubt about a letter that was read.
func (j *judge) mayBeUnknown(f *fate, settled record.Time) bool {
	return f.arrived > settled && slices.ContainsFunc(j.doubts(f), func(d doubt) bool {
		asked := j.firstJoined(f.From, f.To, max(d.from, f.taken+f.Deadline))
		return d.lasting() && d.from <= settled && asked < d.to && settled <= d.to+resumeWithin
	})
}

// beyondDoubt takes the start of 30 s in which a letter should have arrived, and finds the first such time before end
// that no doubt excuses, or never.
func (j *judge) beyondDoubt(f *fate, since, end record.Time) record.Time {
	for _, d := range j.doubts(f) {
		switch {
		case since < d.from:
		case d.lasting() && j.passed(f, d):
			return never
		case since < d.to:
			since = j.steadyBefore(f.From, f.To, d.to, end)
		}
	}
	return since
}

// passed reports whether a later letter between the same ends had a path during a doubt, and went ahead. Promise 5
// then keeps the earlier one out for good.
func (j *judge) passed(f *fate, d doubt) bool {
	return f.read == nil && slices.ContainsFunc(j.fates, func(later fate) bool {
		return later.From == f.From && later.To == f.To && later.taken > f.taken && later.read != nil && later.arrived >= d.from &&
			j.firstJoined(f.From, f.To, max(d.from, later.taken)) < d.to && later.arrived <= d.to+resumeWithin
	})
}

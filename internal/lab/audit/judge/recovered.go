package judge

import (
	"slices"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// explainsMark reports whether, by a time, a letter's destination can have opened without it after it had taken it, and found it again.
func (j *judge) explainsMark(f *fate, by record.Time) bool {
	return j.onImage(f.To, f.taken, by) || j.turnedUp(f, by)
}

// explainsOrder is stricter. An image alone lets later mail pass only a letter that its sender has given up.
func (j *judge) explainsOrder(f *fate, by record.Time) bool {
	givenUp := f.taken+f.Deadline <= by || f.Cancel != nil && f.Cancel.Begun <= by
	return j.turnedUp(f, by) || givenUp && j.explainsMark(f, by)
}

// turnedUp reports whether, by a time, a destination has caught up without some friend's copy, or lost mail to itself that
// had none. A disk from after the offer must then have been put back, or a friend given up that may have returned.
func (j *judge) turnedUp(f *fate, by record.Time) bool {
	l, lost := j.lost(f.To, f.taken, by)
	_, forgot := j.forgot(f.To, f.taken, by)
	returns := func(node string) bool {
		call, givenUp := j.givenUp[[2]string{f.To, node}]
		return givenUp && l.to <= call.to || slices.ContainsFunc(j.losses[node], func(back loss) bool {
			return f.taken <= back.from && l.to < back.to && back.to <= by
		})
	}
	return lost && l.to <= by && (forgot || f.From == f.To && j.senderErased(f) <= by) &&
		(returns(f.To) || slices.ContainsFunc(j.friends[f.To], returns))
}

// cursorNames is how many letters from before a catch-up a cursor can name.
const cursorNames = 32

// passedBetween counts the other letters from before a loss that a reader had between two of its reads.
func (j *judge) passedBetween(first, again record.Read) int {
	passed := map[*fate]bool{}
	for _, r := range j.Reads {
		f := j.byDigest[r.Digest]
		if f == nil || r.Node != first.Node || r.Reader != first.Reader || r.Digest == first.Digest || r.At < first.At || r.At > again.At {
			continue
		}
		if slices.ContainsFunc(j.losses[r.Node], func(l loss) bool { return f.taken <= l.opens && l.to <= r.At }) {
			passed[f] = true
		}
	}
	return len(passed)
}

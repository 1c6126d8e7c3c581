package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	ageWithin    = time.Second
	longestOff   = 40 * 24 * time.Hour // that a node counts
	longestStart = 10 * time.Second    // for which it waits for a friend
	drift        = 50
	vouchedShare = 20 // friends time a restart to within ageWithin, and this part of an age
)

// A leeway is by how much an age may be too high, or too low.
type leeway struct{ older, younger time.Duration }

// checkAge checks that a read dates its message between the offer and its answer. An age that says "at least" may only be
// too low, and by any amount only if clocks have hidden time that no friend saw. An estimate may be out either way, by what clocks and links have hidden.
func (j *judge) checkAge(row int, read history.Read) {
	m := &j.messages[row]
	accepted, latest := read.At-read.Age, read.At
	if m.answer == history.Accepted {
		latest = max(m.answered, m.repeated)
	}
	within := func(l leeway) bool {
		return m.offered-ageWithin-l.older <= accepted && accepted <= latest+ageWithin+l.younger
	}
	if read.AgeIs != history.Exact {
		j.r.Counts["ages_"+read.AgeIs.String()]++
	}
	if read.Age == 0 || within(leeway{}) {
		return
	}
	vouched, hidden := j.ageLeeways(j.s.Traffic[row], m.offered, read.At)
	skew := j.linkSkew(m.offered, read.At)
	switch {
	case within(vouched):
	case read.AgeIs == history.AtLeast && hidden != vouched && within(leeway{vouched.older, read.At}),
		read.AgeIs == history.AtLeast && within(leeway{vouched.older, vouched.younger + skew}),
		read.AgeIs == history.Estimated && within(leeway{hidden.older + skew, hidden.younger + skew}):
		j.limit(report.UnmeasuredTime)
	default:
		j.falseState(row, report.Wrong, read.At, "read %s with the age %s, given as %s", moment(read.At), read.Age, read.AgeIs)
	}
}

// ageLeeways returns the error that friends cannot see in the ends' restarts, and all that clocks can have hidden from a node that no friend has timed.
func (j *judge) ageLeeways(r scenario.Row, first, last time.Duration) (vouched, hidden leeway) {
	for node := range j.lives {
		l := &j.lives[node]
		if node != r.From && node != r.To && !r.Couriers || !l.stepsBetween(dawn, last+1) {
			continue
		}
		early, late := l.deadlineSlack(first, last, longestOff)
		if early+late > 0 { // a friend that corrects it errs towards too young
			late += longestStart + last/drift
		}
		unseen := ageWithin + (last-first)/vouchedShare
		vouched = leeway{vouched.older + min(early, unseen), vouched.younger + min(late, unseen)}
		if j.witnessed(node, first, last, node != r.To) {
			early, late = min(early, unseen), min(late, unseen)
		}
		hidden = leeway{hidden.older + early, hidden.younger + late}
	}
	return vouched, hidden
}

// witnessed reports whether a node kept its disk between two times, and had the same run of some friend in reach in each of
// its own. A sender must have had it from each start on, since the letter may leave at any time.
func (j *judge) witnessed(node int, first, last time.Duration, sender bool) bool {
	l := &j.lives[node]
	return l.lost(first, last) > last && slices.ContainsFunc(j.edges[node], func(e scenario.Edge) bool {
		from, until := first-resumeWithin, forever
		for _, off := range l.off {
			if off.To < first || off.From > last {
				continue
			}
			if !j.couldCopy(node, e, resumeWithin, from, min(until, off.From)) {
				return false
			}
			if from = off.To; sender {
				until = min(from, last) + resumeWithin
			}
		}
		return j.prompt(node, e) && j.lives[e.Friend].absent.UpThrough(first-resumeWithin, last) && j.couldCopy(node, e, resumeWithin, from, min(until, max(last, min(from, last)+resumeWithin)))
	})
}

// linkSkew is the error that comes of taking each link to be as quick both ways, by its longest delay between two times.
func (j *judge) linkSkew(first, last time.Duration) (skew time.Duration) {
	for _, faults := range j.airs {
		var longest time.Duration
		for i, f := range faults {
			if ended := i+1 < len(faults) && faults[i+1].At < first; f.Action == scenario.Disturb && f.At <= last && !ended {
				longest = max(longest, f.Air.Delay)
			}
		}
		skew += longest / 2
	}
	return skew
}

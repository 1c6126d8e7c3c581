package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// limit counts what would be a violation, had the scenario not done all that a limit of docs/promises.md takes.
func (j *judge) limit(limit report.Limit) {
	if j.r.Limits[limit]++; limit == report.OldImage {
		j.r.OldImage++
	}
}

// outside is limit, for a case that also lies outside the promises' assumptions.
func (j *judge) outside(limit report.Limit) {
	j.limit(limit)
	j.r.OutsideAssumptions++
}

// broughtBack reports whether a row's last copy was at a friend that had been given up when its outcome fell due, and
// that outcome came within 30 s of all the sender's friends being linked again.
func (j *judge) broughtBack(row int, due time.Duration) bool {
	m, from := &j.messages[row], j.s.Traffic[row].From
	erased := j.senderErasure(row, m.tried)
	linked := append(j.friendsToCatchUp(from), clearOf(j.lives[from].full))
	for _, e := range j.edges[from] {
		linked = append(linked, clearOf(j.timeline.Links[e.Link]))
	}
	return slices.ContainsFunc(j.lives[from].giveUps, func(g giveUp) bool {
		return erased <= g.at && g.at <= due && m.left-resumeWithin <= earliest(g.at, forever, linked...)
	})
}

// cameBack reports whether a row's last copy was on a disk that its sender lacked when its outcome fell due, and that
// outcome came in time once that disk was put back.
func (j *judge) cameBack(row int, due time.Duration) bool {
	m, from := &j.messages[row], j.s.Traffic[row].From
	erased := j.senderErasure(row, m.tried)
	back := j.firstLoss(from, erased, func(own loss) bool { return m.offered <= own.From && own.From <= erased && erased < own.To })
	return erased <= due && back <= m.left && m.left <= j.outcomeDue(row, back)
}

// numberedTooLow reports whether, by a time, a sender may have given a row a lower number than an earlier row to that
// destination had. It finds that out from the first answer of one that it had written to, and then catches up in doubt.
func (j *judge) numberedTooLow(row int, by time.Duration) bool {
	m, r := &j.messages[row], j.s.Traffic[row]
	restarted := !j.lives[r.From].off.UpThrough(m.offered, by)
	return slices.ContainsFunc(j.lostTerms(r.From, min(by, m.repeated), restarted), func(own loss) bool {
		return slices.ContainsFunc(j.rowsFrom()[r.From], func(other int) bool {
			o := &j.messages[other]
			return j.s.Traffic[other].To == r.To && (o.answer == history.Accepted || o.unsure) && o.offered <= own.To
		})
	})
}

// lostTerms returns the losses, up to a time, in which a node that had caught up before lost its disk together with all of
// its friends, after a clock there had been wrong, or while each went back to an image. Its next term may then be below its last.
// Images and friends that forgot count only for a letter that has been through a restart. Others get new numbers.
func (j *judge) lostTerms(node int, by time.Duration, restarted bool) (total []loss) {
	losses := j.lives[node].losses
	for _, own := range losses {
		stepped := func(v int) bool { return j.lives[v].stepsBetween(dawn, min(by, own.caughtUp)) }
		kept := func(e scenario.Edge) bool { return !j.copyGone(node, e, own, dawn, forever) }
		if own.To <= by && losses[0].killed < own.killed && !slices.ContainsFunc(j.edges[node], kept) &&
			(stepped(node) || slices.ContainsFunc(j.edges[node], func(e scenario.Edge) bool { return stepped(e.Friend) })) {
			total = append(total, own)
		} else if restarted && own.To <= by && (j.forgotTerm(node, own, min(by, own.caughtUp)) || j.imagesHideDoubt(node, own, by)) {
			total = append(total, own)
		}
	}
	return total
}

// imagesHideDoubt reports whether, by a time, each friend that a catch-up asked may have been on an image from before an
// earlier one that was in doubt. They then all vouch for a node that has never lost history.
func (j *judge) imagesHideDoubt(node int, own loss, by time.Duration) bool {
	return slices.ContainsFunc(j.lives[node].losses, func(earlier loss) bool {
		hides := func(theirs loss) bool {
			return theirs.image && theirs.From <= min(earlier.caughtUp, own.killed) && own.To <= theirs.caughtUp && theirs.To <= min(by, own.caughtUp)
		}
		knows := func(e scenario.Edge) bool { return !slices.ContainsFunc(j.lives[e.Friend].losses, hides) }
		return earlier.killed < own.killed && j.inDoubt(node, earlier) && len(j.edges[node]) > 0 && !slices.ContainsFunc(j.edges[node], knows)
	})
}

// outcomeDue is when a sender must have shown a failure at a deadline. That waits for a catch-up, also for one with no
// new loss of its own: it has opened in doubt without a friend's copy, and that friend is put back to a disk that has it.
func (j *judge) outcomeDue(row int, deadline time.Duration) time.Duration {
	node, l := j.s.Traffic[row].From, j.senderOf(row)
	due, reopens := l.due(deadline), dawn
	for _, e := range j.edges[node] {
		for _, back := range j.lives[e.Friend].losses {
			lacked := func(own loss) bool {
				return own.To < back.To && slices.ContainsFunc(j.lives[e.Friend].losses, func(theirs loss) bool {
					return back.From <= theirs.To && theirs.killed < back.killed && theirs.To <= own.caughtUp
				}) && j.copyGone(node, e, own, back.From, forever)
			}
			if back.From != dawn && back.To <= due && slices.ContainsFunc(l.losses, lacked) {
				able := earliest(back.To, forever, append(j.friendsToCatchUp(node), j.path(node, node), clearOf(l.full))...)
				reopens = max(reopens, min(able, forever-resumeWithin)+resumeWithin)
			}
		}
	}
	if reopens <= due {
		return due
	}
	i, _ := slices.BinarySearch(l.accepts, due)
	if i < len(l.accepts) { // a node that accepts mail is open
		reopens = min(reopens, l.accepts[i])
	}
	return l.due(reopens)
}

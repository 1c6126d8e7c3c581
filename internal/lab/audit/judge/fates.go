package judge

import (
	"net/http"
	"slices"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// senderErased finds when the faults erased the last of the copies that a letter's 202 counted, or never.
func (j *judge) senderErased(f *fate) record.Time {
	if f.accepted == nil {
		return never
	}
	erased := j.erased(f.From, f.accepted.Begun, f.accepted.Done, f.accepted.Copies-1, f.accepted.Copies > 1)
	for erased != never {
		listed := j.listedAfter(f, erased)
		if listed == never {
			break
		}
		erased = j.erased(f.From, listed, listed, 0, false) // the copy was at another friend, so it takes a further loss
	}
	return erased
}

// listedAfter finds when its sender's outbox had a letter after a time, and before any repeat, or never.
func (j *judge) listedAfter(f *fate, since record.Time) record.Time {
	for _, o := range j.Outboxes {
		if o.Node == f.From && o.Begun > since && slices.ContainsFunc(o.Waiting, func(s record.State) bool { return s.ID == f.accepted.ID }) &&
			!slices.ContainsFunc(f.Calls, func(c record.Call) bool { return f.accepted.Done < c.Done && c.Begun <= o.At }) {
			return o.At
		}
	}
	return never
}

// entryErased reports whether a letter can have entered the inbox by a time, and been erased with it. Another node's
// letter is at a friend before it can be read, and at two before it is delivered, if two answer.
func (j *judge) entryErased(f *fate, by record.Time) bool {
	least, most := 1, 1
	if f.From == f.To {
		least = 0
	}
	if j.said(f, "delivered") != never {
		most = keepers
	}
	return j.confirmedErased(f.To, f.taken, min(by, f.arrived), never, least, most)
}

// stateErased reports whether what a sender said at a time had been erased by another. It is said from the sender's
// disk alone only with no friend in reach.
func (j *judge) stateErased(f *fate, said, by record.Time) bool {
	least := min(1, len(j.inReach(f.From, said-readWithin, said)))
	return j.senderErased(f) <= by || j.confirmedErased(f.From, said-readWithin, said, by, least, keepers)
}

// said is when a letter's outcomes first showed a state, or never.
func (j *judge) said(f *fate, state string) record.Time {
	if f.accepted != nil {
		for _, s := range j.states[sentID{f.From, f.accepted.ID}] {
			if s.State == state {
				return s.At
			}
		}
	}
	return never
}

// deadline gives the earliest and the latest that a letter's deadline can be.
func (j *judge) deadline(f *fate) span {
	d, c := span{f.taken + f.Deadline, f.accepted.Done + f.Deadline}, f.Cancel
	if c != nil && (c.Doubtful() || c.Status == http.StatusOK) {
		d.from = min(d.from, c.Begun)
		if c.Status == http.StatusOK && !j.stateErased(f, c.Done, c.Done+failWithin+readWithin) {
			d.to = min(d.to, c.Done)
		}
	}
	return d
}

// forked reports whether a letter is on one branch of a sender that worked on an old image, and another letter to
// that name is on the other. Their order cannot be kept, so either may have to fail.
func (j *judge) forked(f *fate) bool {
	return slices.ContainsFunc(j.losses[f.From], func(l loss) bool {
		on := func(f *fate, branch span) bool {
			return slices.ContainsFunc(f.Calls, func(c record.Call) bool {
				return (c.Status == http.StatusAccepted || c.Doubtful()) && c.Begun <= branch.to && branch.from <= c.Done
			})
		}
		lost, own := l.span, span{l.to, l.opens}
		return l.unseen && (on(f, lost) || on(f, own)) && slices.ContainsFunc(j.fates, func(other fate) bool {
			return other.From == f.From && other.To == f.To && other.index != f.index && (on(f, lost) && on(&other, own) || on(f, own) && on(&other, lost))
		})
	})
}

// historyLost finds when the faults took a part of the history that decides a letter, if that was by a time, or never.
func (j *judge) historyLost(f *fate, by record.Time) record.Time {
	if l, ok := j.forgot(f.To, j.leftFrom(f), by); ok {
		return l.to
	}
	if l, ok := j.forgot(f.From, f.taken, by); ok && f.taken <= l.to {
		return l.to
	}
	if by != never && j.abandoned(f, by) {
		return by
	}
	return j.bothLost(f.From, f.To, f.taken, by)
}

// A course is how a letter's state went.
type course struct {
	state                      string
	left, unconfirmed, settled record.Time
}

// follow checks each change of an accepted letter's state.
func (j *judge) follow(f *fate) course {
	c, last := course{"pending", never, never, never}, never
	for _, s := range j.states[sentID{f.From, f.accepted.ID}] {
		if l, lost := j.lost(f.From, f.taken, s.At); s.State == c.state && (s.State == "pending" || s.State == "unconfirmed" && lost && l.to <= s.At && (s.Warned || j.forgetsOutcomes(f.From))) {
			continue // unconfirmed is said from the node's own disk, to be on time
		}
		if record.Final(c.state) || s.State == c.state || s.State != "unconfirmed" && !record.Final(s.State) {
			if !j.stateErased(f, last, s.At) {
				// The sure outcome of the lost branch replaces what the old image could say.
				old := j.onImage(f.From, s.At, s.At) && j.forgetsOutcomes(f.From) || c.state == "unknown" && j.onImage(f.From, last, last)
				j.foundIn(f, s.At, limitIf(old), statesGoForward, "%s went from %s to %s at %s", f, c.state, s.State, at(s.At))
			}
			continue
		}
		if s.State != "delivered" && s.At < j.deadline(f).from && (s.State != "unknown" || j.historyLost(f, s.At) == never) {
			j.foundIn(f, s.At, branchesIf(j.forked(f)), noEarlyFailure, "%s was %s at %s", f, s.State, at(s.At))
		}
		c.state, c.left, last = s.State, min(c.left, s.At), s.At
		if record.Final(s.State) {
			c.settled = s.At
		} else {
			c.unconfirmed = s.At
		}
	}
	return c
}

func (j *judge) forgetsOutcomes(node string) bool {
	return j.Clients[node] == record.Bare || j.Clients[node] == record.Two
}

// checkFate checks that an accepted letter's state is true, and that it and the letter came in time.
func (j *judge) checkFate(f *fate, floodOver record.Time) {
	c := j.follow(f)
	j.checkTruth(f, c)
	if f.Cancel != nil && f.Cancel.Status == http.StatusOK {
		j.Cancels++
	}
	end, erased, again := j.End, j.senderErased(f), j.reoffered(f, c)
	if erased != never && c.settled == never || again != nil || c.state == "delivered" && f.read == nil && j.entryErased(f, c.settled) {
		j.Erased, end = j.Erased+1, min(end, erased)
	}
	j.checkTimes(f, c, end, floodOver)
	if again != nil {
		j.checkReoffered(again, c, floodOver)
	}
}

// reoffered is an unsettled letter's new fate, if the faults erased it and a repeat was then accepted. Every friend
// that was in reach between the 202 and the loss counts as having had a copy, up to two, even if the 202 counted fewer.
func (j *judge) reoffered(f *fate, c course) *fate {
	erased, copies := j.senderErased(f), 0
	if erased == never {
		return nil
	}
	own, _ := j.lost(f.From, f.accepted.Begun, f.accepted.Done)
	for _, friend := range j.friends[f.From] {
		if j.links[pair(f.From, friend)].nextUp(f.accepted.Done) < own.to {
			copies++
		}
	}
	if j.erased(f.From, f.accepted.Begun, f.accepted.Done, max(f.accepted.Copies-1, min(keepers, copies)), false) == never {
		return nil
	}
	again := *f
	again.taken = never
	for i, call := range f.Calls {
		if call.Begun > erased && (call.Doubtful() || call.Status == http.StatusAccepted) {
			again.taken, again.accepted = min(again.taken, call.Begun), &f.Calls[i]
			if !call.Doubtful() && again.taken < c.settled {
				return &again
			}
		}
	}
	return nil
}

// checkReoffered holds a repeat to all that a new letter is held to.
func (j *judge) checkReoffered(f *fate, c course, floodOver record.Time) {
	j.Reoffered++
	switch due := f.taken + f.Deadline; {
	case c.state == "expired" && c.settled < due:
		j.found(noEarlyFailure, "%s was offered again at %s, and expired at %s", f, at(f.taken), at(c.settled))
	case c.unconfirmed < f.taken: // it need not be said twice
		c.unconfirmed = f.accepted.Done + f.Deadline
	case c.unconfirmed < due:
		j.found(noEarlyFailure, "%s was offered again at %s, and was unconfirmed at %s", f, at(f.taken), at(c.unconfirmed))
	}
	j.checkTimes(f, c, min(j.End, j.senderErased(f)), floodOver)
}

// checkTruth checks a letter's last state against what its destination's clients read.
func (j *judge) checkTruth(f *fate, c course) {
	unread := f.reads[0] == nil || j.Clients[f.To] == record.Two && f.reads[1] == nil
	switch {
	case (c.state == "delivered" || f.read != nil) && unread && !j.entryErased(f, j.End):
		j.foundIn(f, j.End, halfOpenIf(c.state == "unknown" && j.abandoned(f, c.settled)), deliveredIsRead, "%s arrived by %s, and a reader never got it", f, at(f.arrived))
	case c.state == "expired" && f.read != nil && f.read.ID == f.accepted.ID:
		j.foundIn(f, max(c.settled, f.read.At), none, expiredIsTrue, "%s expired at %s, and was read at %s", f, at(c.settled), at(f.read.At))
	case c.state == "unknown":
		j.Unknown++
		if j.historyLost(f, c.settled) == never {
			// A destination on an old image may have refused what its lost branch took.
			both := j.forked(f) || j.onImage(f.To, j.deadline(f).from, c.settled) && slices.ContainsFunc(j.losses[f.To], func(l loss) bool { return f.taken <= l.to })
			j.foundIn(f, c.settled, branchesIf(both), unknownIsTrue, "%s was unknown at %s", f, at(c.settled))
		}
	}
}

// lateOrNever picks the check for something that was due.
func lateOrNever(came record.Time, late, missing Check) Check {
	if came == never {
		return missing
	}
	return late
}

// checkTimes checks whatever was due of a letter before end. What falls due while no client could see it is due when one starts.
func (j *judge) checkTimes(f *fate, c course, end, floodOver record.Time) {
	deadline, seen := j.deadline(f), j.watched(f.From)+readWithin
	if due := max(j.due(f.From, f.since(), deadline.to), seen); due < min(c.left, end) && !j.broughtBack(f, due, c.left) {
		j.found(lateOrNever(c.left, outcomeInTime, outcomeComes), "%s had an outcome due at %s; the first came at %s", f, at(due), at(c.left))
	}
	// One friend of the destination is enough to say that a letter arrived, and it takes all to say that it did not.
	since, arrived := c.unconfirmed, c.state == "delivered" || f.read != nil && c.settled == never
	if arrived {
		since = min(since, max(f.arrived, f.accepted.Done))
	}
	since = j.first(since, min(c.settled, end), func(from record.Time) bool {
		return j.owed(f.From, f.To, from) && (arrived || j.hearsAll(f.To, from))
	})
	if since != never && seen < min(c.settled, end) && (j.watched(f.From) == 0 || c.settled == never) && j.senderErased(f) > since+resumeWithin {
		j.found(lateOrNever(c.settled, settlesInTime, settles), "%s could settle from %s, and did at %s", f, at(since), at(c.settled))
	}
	late, since := arrivesInTime, f.accepted.Done
	if j.Flooded(f.Letter) && f.taken < floodOver {
		late, since = floodDrains, max(since, j.exemptUntil(f, floodOver))
	}
	if c.state == "unknown" {
		end = min(end, j.historyLost(f, c.settled))
	}
	since = j.first(since, min(end, f.arrived, deadline.from), func(from record.Time) bool { return j.flows(f, f.taken, from) })
	if since == never || f.arrived == never && j.outrun(f) || f.arrived <= min(j.watched(f.From), j.watched(f.To))+readWithin || f.arrived == never && j.entryErased(f, j.End) {
		return
	}
	if f.arrived == never && (late != floodDrains || c.state == "pending") { // one that a flood kept past its deadline was only late
		late = arrives
	}
	excuse := branchesIf(c.state != "pending" && f.arrived == never && j.forked(f))
	if excuse == none && c.state == "unknown" && j.notAlone(f.From, f.To, f.taken, c.settled) {
		excuse = outside // as its unknown is
	}
	j.foundIn(f, since, excuse, late, "%s had a free path from %s, arrived at %s, and is %s", f, at(since), at(f.arrived), c.state)
}

// due is when a node has had 2 s to act since a time, leaving out its outages, and its catching up from losses after another.
func (j *judge) due(node string, lostAfter, since record.Time) record.Time {
	for _, off := range j.nodes[node] {
		back := off.to
		if slices.Contains(j.starts[node], back) {
			back += resumeWithin
			for _, l := range j.Listings {
				if l.Node == node && l.At > off.from {
					back = max(off.to, min(back, l.At))
				}
			}
		}
		for _, l := range j.losses[node] {
			if l.start == off.to && l.to < lostAfter {
				back = off.to
			} else if l.start == off.to {
				back = max(off.to, min(l.opens, l.owes+resumeWithin-failWithin))
			}
		}
		if off.from <= since+failWithin {
			since = max(since, back)
		}
	}
	return since + failWithin
}

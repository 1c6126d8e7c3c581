package judge

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/audit/record"
)

func final(state string) bool {
	return state == "delivered" || state == "expired" || state == "unknown"
}

// senderErased finds when the faults erased the last of the copies that a letter's 202 counted, or never.
func (j *judge) senderErased(f *fate) record.Time {
	if f.accepted == nil {
		return never
	}
	return j.erased(f.From, f.accepted.Begun, f.accepted.Done, f.accepted.Copies-1)
}

// A course is how a letter's state went.
type course struct {
	state                      string
	left, unconfirmed, settled record.Time
}

// follow checks each change of an accepted letter's state.
func (j *judge) follow(f *fate) course {
	c := course{"pending", never, never, never}
	for _, s := range j.states[sentID{f.From, f.accepted.ID}] {
		if s.State == c.state && (s.State == "pending" || j.lost(f.From, f.taken, s.At) <= s.At) {
			continue // a node that lost its disk can't know how far its client had read
		}
		if final(c.state) || s.State == c.state || s.State != "unconfirmed" && !final(s.State) {
			if j.senderErased(f) > s.At {
				j.found(statesGoForward, j.forgot(f.From, s.At), "%s went from %s to %s at %s", f, c.state, s.State, at(s.At))
			}
			continue
		}
		if s.State != "delivered" && s.At < f.taken+f.Deadline {
			blind := s.State == "unknown" && j.blind(f.To, 0, s.At) || s.State == "expired" && j.forgot(f.From, s.At)
			j.found(noEarlyFailure, blind, "%s was %s at %s", f, s.State, at(s.At))
		}
		if c.state, c.left = s.State, min(c.left, s.At); final(s.State) {
			c.settled = s.At
		} else {
			c.unconfirmed = s.At
		}
	}
	return c
}

// checkFate checks that an accepted letter's state is true, and that it and the letter came in time.
func (j *judge) checkFate(f *fate, floodOver record.Time) {
	c := j.follow(f)
	j.checkTruth(f, c)
	end, erased, again := j.End, j.senderErased(f), j.reoffered(f, c)
	if erased != never && c.settled == never || again != nil || c.state == "delivered" && j.unreadErased(f, c) {
		j.Erased, end = j.Erased+1, min(end, erased)
	}
	j.checkTimes(f, c, end, floodOver)
	if again != nil {
		j.checkReoffered(again, c, floodOver)
		f.doubted = f.doubted || again.doubted
	}
	if f.doubted {
		j.Doubted = append(j.Doubted, fmt.Sprintf("%s arrived at %s, and is %s", f, at(f.arrived), c.state))
	}
}

// reoffered is an unsettled letter's new fate, if the faults erased it and a repeat was then accepted. Every friend
// that was in reach before the loss counts as having had a copy, up to two, even if the 202 counted fewer.
func (j *judge) reoffered(f *fate, c course) *fate {
	erased, copies := j.senderErased(f), 0
	if erased == never {
		return nil
	}
	for _, friend := range j.friends[f.From] {
		if j.links[pair(f.From, friend)].nextUp(f.accepted.Begun) < erased {
			copies++
		}
	}
	if j.erased(f.From, f.accepted.Begun, f.accepted.Done, min(keepers, copies)) == never {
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

// checkReoffered holds a repeat to all that a new letter is held to. The course is that of the letter's first id.
func (j *judge) checkReoffered(f *fate, c course, floodOver record.Time) {
	j.Reoffered++
	if f.accepted.ID != f.ids[0] {
		c = j.follow(f)
		j.checkTruth(f, c)
	} else if c.state != "delivered" && c.settled < f.taken+f.Deadline {
		j.found(noEarlyFailure, false, "%s was offered again at %s, and was %s at %s", f, at(f.taken), c.state, at(c.settled))
	} else if c.unconfirmed < f.taken { // it need not be said twice
		c.unconfirmed = f.accepted.Done + f.Deadline
	} else if c.unconfirmed < f.taken+f.Deadline {
		j.found(noEarlyFailure, false, "%s was offered again at %s, and was unconfirmed at %s", f, at(f.taken), at(c.unconfirmed))
	}
	j.checkTimes(f, c, min(j.End, j.senderErased(f)), floodOver)
}

// unreadErased reports whether a letter that nobody read can have been erased with its destination's inbox.
func (j *judge) unreadErased(f *fate, c course) bool {
	return f.read == nil && j.inboxErased(f.To, f.From, f.taken, min(c.settled, j.End))
}

// checkTruth checks a letter's last state against what its destination's client read.
func (j *judge) checkTruth(f *fate, c course) {
	switch {
	case c.state == "delivered" && f.read == nil && !j.unreadErased(f, c):
		j.found(deliveredIsRead, false, "%s was delivered at %s, and never read", f, at(c.settled))
	case c.state == "expired" && f.read != nil && f.read.ID == f.accepted.ID && !j.inboxErased(f.To, f.From, f.arrived-readWithin, f.arrived):
		j.found(expiredIsTrue, j.forgot(f.To, c.settled), "%s expired at %s, and was read at %s", f, at(c.settled), at(f.arrived))
	case c.state == "unknown":
		j.Unknown++
		lost := j.lost(f.To, f.taken, c.settled)
		if lost > c.settled || !j.blind(f.To, lost, c.settled) && !j.inboxErased(f.To, f.From, f.taken, c.settled) {
			if f.doubted = j.mayBeUnknown(f, c.settled); !f.doubted {
				j.found(unknownIsTrue, j.blind(f.To, 0, c.settled), "%s was unknown at %s", f, at(c.settled))
			}
		}
	}
}

// checkTimes checks whatever was due of a letter before end.
func (j *judge) checkTimes(f *fate, c course, end, floodOver record.Time) {
	due := j.due(f.From, f.accepted.Done+f.Deadline)
	if j.lost(f.From, f.accepted.Begun, f.accepted.Done) <= due {
		due = max(due, j.recovered(f))
	}
	if due < min(c.left, end) {
		j.found(outcomeInTime, j.forgot(f.From, due), "%s had an outcome due at %s; the first came at %s", f, at(due), at(c.left))
	}
	if since := j.steadyBefore(f.From, f.To, c.unconfirmed, min(c.settled, end)); since != never {
		j.found(settlesInTime, j.forgot(f.From, since), "%s had a path from %s, and settled at %s", f, at(since), at(c.settled))
	}
	check, since := arrivesInTime, f.accepted.Done
	if j.Flooded(f.Letter) && f.taken < floodOver {
		check, since = floodDrains, max(since, j.exemptUntil(f, floodOver))
	}
	end = min(end, f.arrived, f.taken+f.Deadline)
	if since = j.steadyBefore(f.From, f.To, since, end); since == never || j.unreadErased(f, c) {
		return
	}
	if since = j.beyondDoubt(f, since, end); since == never {
		f.doubted = true
		return
	}
	givenUp := c.state == "expired" && c.settled < f.taken+f.Deadline && j.forgot(f.From, c.settled)
	blind := c.state == "unknown" && j.blind(f.To, 0, c.settled) || givenUp || f.arrived <= j.recovered(f)
	j.found(check, blind, "%s had a free path from %s, arrived at %s, and is %s", f, at(since), at(f.arrived), c.state)
}

// due is when a node has had 2 s to act since a time, leaving out its outages and its catching up.
func (j *judge) due(node string, since record.Time) record.Time {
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
		if off.from <= since+failWithin {
			since = max(since, back)
		}
	}
	return since + failWithin
}

// recovered is when a sender that lost a letter with its disk, and then started with a friend out of reach, must have
// caught up with it: 30 s after that friend is back. It is 0 for any other letter, and if a copy must have been in reach.
func (j *judge) recovered(f *fate) (by record.Time) {
	lost := j.lost(f.From, f.accepted.Begun, f.accepted.Done)
	i, _ := slices.BinarySearch(j.starts[f.From], lost)
	if i == len(j.starts[f.From]) {
		return 0
	}
	start, missing := j.starts[f.From][i], 0
	for _, friend := range j.friends[f.From] {
		if !j.links[pair(f.From, friend)].upThrough(start, start+bootWait) {
			by = max(by, min(j.End, j.steadyBefore(f.From, friend, start, j.End))+resumeWithin)
			missing++
		} else if j.lost(friend, f.accepted.Begun, f.accepted.Done) != never {
			missing++
		}
	}
	if missing < f.accepted.Copies-1 {
		return 0
	}
	return by
}

// checkRefusals checks that a letter was refused only without a steady path, or because of the flood if it is not urgent.
func (j *judge) checkRefusals(f *fate, floodOver record.Time) {
	for _, c := range f.Calls {
		refused := c.Status == http.StatusTooManyRequests || c.Status == http.StatusServiceUnavailable
		flooded := !f.Urgent && j.Flooded(f.Letter) && c.Begun < floodOver+resumeWithin
		if refused && !flooded && j.joined(f.From, f.To, c.Begun-resumeWithin, c.Done) {
			j.found(offersAreTaken, false, "%s got %d at %s: %s", f, c.Status, at(c.Done), c.Error)
		}
	}
}

// floodOver checks that the flood was refused. It returns when the flooded name's links could have carried all that
// was accepted and still unread as the flood ended. From then on, nothing is offered more than it can take.
func (j *judge) floodOver() record.Time {
	if j.Flood.To == "" {
		return 0
	}
	refused, backlog := false, 0
	for _, f := range j.fates {
		refused = refused || f.Flood && slices.ContainsFunc(f.Calls, func(c record.Call) bool { return c.Status == http.StatusTooManyRequests })
		if f.To == j.Flood.To && f.accepted != nil && f.taken < j.Flood.Until && f.arrived > j.Flood.Until && f.taken+f.Deadline > j.Flood.Until {
			backlog += f.Size
		}
	}
	if !refused {
		j.found(floodIsRefused, false, "the flood to %s never got 429", j.Flood.To)
	}
	repaired := j.Flood.Until // its links carry that much only once all are up
	for _, friend := range j.friends[j.Flood.To] {
		for _, off := range j.links[pair(j.Flood.To, friend)] {
			repaired = max(repaired, min(off.to, j.End))
		}
	}
	return repaired + time.Duration(float64(backlog)/max(1, j.BytesPerSecond(j.Flood.To))*float64(time.Second))
}

// exemptUntil is when a flooded letter's 30 s begin. A node lengthens floodOver by accepting more, so that excuses only
// ends between which delivery has resumed.
func (j *judge) exemptUntil(f *fate, floodOver record.Time) record.Time {
	since := j.steadyBefore(f.From, f.To, max(f.accepted.Done, j.Flood.Until+resumeWithin), min(j.End, f.arrived))
	if since < floodOver && !slices.ContainsFunc(j.Reads, func(r record.Read) bool {
		return since <= r.At && r.At <= since+resumeWithin && r.Node == f.To && r.From == f.From
	}) {
		return since
	}
	if f.read == nil && floodOver+resumeWithin >= j.End && f.taken+f.Deadline > j.End {
		j.NotDue++
	}
	return floodOver
}

// checkQueries checks that /v1/sent knows every id, takes back nothing that the outcomes have shown, and shows no
// change that they leave out.
func (j *judge) checkQueries() {
	fates := map[sentID]*fate{}
	for i, f := range j.fates {
		if f.accepted != nil {
			fates[sentID{f.From, f.accepted.ID}] = &j.fates[i]
		}
	}
	for _, q := range j.Queries {
		said, node := q.Said, q.Said.Node
		f, states := fates[sentID{node, said.ID}], j.states[sentID{node, said.ID}]
		if f == nil || j.senderErased(f) < said.At {
			continue
		}
		takenBack := slices.ContainsFunc(states, func(s record.State) bool {
			return s.At < q.Begun && s.State != said.State && (final(s.State) || said.State == "pending")
		})
		shown := said.State == "pending" || slices.ContainsFunc(states, func(s record.State) bool { return s.State == said.State })
		restarted := slices.ContainsFunc(j.starts[node], func(start record.Time) bool { return f.taken <= start && start <= said.At })
		switch stopped := !j.nodes[node].upThrough(q.Begun, said.At); {
		case q.Status == http.StatusOK && (takenBack || !shown):
			j.found(sentAgrees, j.forgot(node, said.At), "%s was %s at %s, which its outcomes contradict or leave out", f, said.State, at(said.At))
		case q.Status == http.StatusOK || stopped:
		case q.Status != http.StatusServiceUnavailable || !restarted || len(j.inReach(node, q.Begun-resumeWithin, said.At)) == len(j.friends[node]):
			j.found(sentAgrees, j.forgot(node, said.At), "%s got %d from /v1/sent at %s", f, q.Status, at(said.At))
		}
	}
}

package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// This file says what a node owes while it is half open: it has lost its disk, and some friend has yet to answer.

// waysToDeliver lists each set of needs that is enough for a row to arrive: with both ends whole, or with one half open.
func (j *judge) waysToDeliver(row int, toAccept bool) [][]need {
	r := j.s.Traffic[row]
	from, to := &j.lives[r.From], &j.lives[r.To]
	ways := [][]need{j.toDeliver(r, toAccept)}
	if r.From == r.To || slices.ContainsFunc(slices.Concat(from.losses, to.losses), func(own loss) bool { return own.image }) {
		return ways
	}
	always := []need{j.path(r.From, r.To), clearOf(from.failing, to.full, to.unread)}
	if toAccept {
		always = append(always, clearOf(from.full))
	}
	for _, own := range from.losses {
		if own.To <= j.messages[row].offered && !j.behindOldRow(row, own) {
			ways = append(ways, slices.Concat(always, j.toOpenHalf(r.From, own), []need{clearOf(to.behind)}))
		}
	}
	for _, own := range to.losses {
		if !j.underWayAt(row, own, j.h.End) {
			ways = append(ways, slices.Concat(always, j.toOpenHalf(r.To, own), j.toClaim(row, own)))
		}
	}
	return ways
}

// firstOwed is the earliest start, from first to last, of 30 s in which a row has to arrive.
func (j *judge) firstOwed(row int, toAccept bool, first, last time.Duration) time.Duration {
	since := forever
	for _, needs := range j.waysToDeliver(row, toAccept) {
		since = min(since, earliest(first, last, needs...))
	}
	return since
}

// toOpenHalf lists what a node needs in order to work after a loss, until it loses its disk again: room, and one friend with room.
func (j *judge) toOpenHalf(node int, own loss) []need {
	l, lost := &j.lives[node], own.To
	var friends []need
	for _, e := range j.edges[node] {
		if j.s.Links[e.Link].Usable() && !j.cramped(node, e) {
			friends = append(friends, clearOf(j.timeline.Links[e.Link], j.lives[e.Friend].full, j.unlisted[0][e.Link], j.unlisted[1][e.Link]))
		}
	}
	again := j.firstLoss(node, lost, func(next loss) bool { return next.To > lost })
	return []need{between(lost, min(again, j.crowdedAt(node, own))), clearOf(l.full), anyOf(friends...)}
}

// crowdedAt is when a small disk may have no room for more mail while its node is half open after a loss. Such a node frees
// nothing, and keeps back the size of its past and half of the rest. A log may take twice as much as its mail, and have
// some freed bodies that no trim has dropped.
func (j *judge) crowdedAt(node int, own loss) time.Duration {
	room, untrimmed := j.s.Nodes[node].DiskBytes, 384<<10
	if room == 0 {
		return forever
	}
	for _, row := range j.rowsAt()[node] {
		r, m := j.s.Traffic[row], &j.messages[row]
		if m.answer != history.Accepted && !m.unsure {
			continue
		}
		if j.freedBy(node, row, own.killed-resumeWithin) {
			r.Bytes = min(r.Bytes, untrimmed)
			untrimmed -= r.Bytes
		}
		if room -= 2 * int64(wireBytes(r.Bytes)); room < 0 {
			return max(own.To, r.At)
		}
	}
	return forever
}

// freedBy reports whether one end of a row has let go of its body by a time.
func (j *judge) freedBy(node, row int, by time.Duration) bool {
	m := &j.messages[row]
	if j.s.Traffic[row].To == node {
		return m.arrived <= by
	}
	return m.settled <= by
}

// between is met from one time until another.
func between(first, end time.Duration) need {
	return func(from time.Duration) time.Duration {
		if from = max(from, first); from > end-resumeWithin {
			return forever
		}
		return from
	}
}

// knowsItsPast is met until a node may have lost history, or may have had two terms that knew nothing of each other.
func (j *judge) knowsItsPast(node int) need {
	losses := j.lives[node].losses
	return between(dawn, j.firstLoss(node, dawn, func(own loss) bool {
		overlaps := func(earlier loss) bool { return earlier.killed < own.killed && own.killed <= earlier.caughtUp }
		return j.inDoubt(node, own) || j.blind(node, own) || j.misled(node, own) || slices.ContainsFunc(losses, overlaps)
	}))
}

// underWayAt reports whether, by a time, a row may have left for what its destination was before a loss.
func (j *judge) underWayAt(row int, own loss, by time.Duration) bool {
	return j.mayHaveLeft(row, own.lacksUntil()) || j.h.Unasked || j.leftBlindly(row, by)
}

// lacksUntil is the end of what a node may lack while it is half open. One on an image works on until it notices that.
func (own loss) lacksUntil() time.Duration {
	if own.image {
		return own.caughtUp
	}
	return own.To
}

// toClaim lists what a row's sender needs in order to show a half-open destination that the row passes no earlier letter.
func (j *judge) toClaim(row int, theirs loss) []need {
	r := j.s.Traffic[row]
	from := &j.lives[r.From]
	needs := []need{clearOf(from.behind), j.knowsItsPast(r.From)}
	for _, other := range j.rowsFrom()[r.From] {
		m := &j.messages[other]
		if other == row || j.s.Traffic[other].To != r.To || m.answer != history.Accepted && !m.unsure || !j.underWayAt(other, theirs, j.h.End) {
			continue
		}
		// Once it has failed, its sender can abandon it, unless that has restarted since.
		_, failed := j.deadline(other, j.h.End)
		open := between(failed, min(m.settled, from.off.Next(m.offered).From))
		switch {
		case m.state == history.Expired || m.state == history.Unknown:
			needs = append(needs, anyOf(open, between(m.settled, forever)))
		case from.firstLook != dawn || m.unsure: // no client has seen whether it was open
			needs = append(needs, between(failed, from.off.Next(m.offered).From), j.provablyRead(other, theirs))
		default:
			needs = append(needs, anyOf(open, allOf(between(m.settled, forever), j.provablyRead(other, theirs))))
		}
	}
	for _, other := range j.h.Others {
		if other.From == r.From && other.To == r.To && other.Offered <= theirs.lacksUntil() {
			needs = append(needs, between(other.Over, forever))
		}
	}
	return needs
}

// allOf is met when each of the needs is.
func allOf(needs ...need) need {
	return func(from time.Duration) time.Duration { return earliest(from, forever, needs...) }
}

// provablyRead is met once a half-open destination can tell that a row has been read. A reader's cursor shows that.
// So does an acknowledgement that had two copies, if no more than one friend is out of reach.
func (j *judge) provablyRead(row int, own loss) need {
	m, to := &j.messages[row], j.s.Traffic[row].To
	if j.h.Clients.Of(to) != scenario.NoCursor {
		return between(m.arrived, forever)
	}
	copied := slices.ContainsFunc(j.h.Acks, func(a history.Ack) bool {
		holders := 0
		for _, e := range j.edges[to] {
			if a.Node == to && a.ID == m.id && j.couldCopy(to, e, own.killed-a.At+resumeWithin, a.At-resumeWithin, own.killed) &&
				a.Answered+secondCopyWithin+j.copyTime(to, e) <= own.killed {
				holders++
			}
		}
		return holders >= keepers
	})
	var allButOne []need
	if all := j.friendsToCatchUp(to); copied && !j.inDoubt(to, own) {
		for i := range all {
			allButOne = append(allButOne, allOf(append(slices.Delete(slices.Clone(all), i, i+1), j.path(to, to))...))
		}
	}
	return anyOf(allButOne...)
}

// prompt reports whether a friend can give a node all its copies at once, while their link is up.
func (j *judge) prompt(node int, e scenario.Edge) bool {
	l := j.worstOf(e.Link)
	return l.Loss <= promptLoss && l.Delay <= promptDelay && !l.OnlyADials && j.copyTime(node, e) <= failWithin
}

// halfOpenSpell is when a node may have been half open after a loss. That ends as its last friend comes in reach, if each can
// give it all its copies at once.
func (j *judge) halfOpenSpell(node int, own loss) scenario.Span {
	spell := scenario.Span{From: j.lives[node].off.Next(own.killed - 1).To, To: own.caughtUp}
	slow := func(e scenario.Edge) bool {
		return !j.prompt(node, e) || !j.timeline.Links[e.Link].Union(j.lives[e.Friend].full).UpThrough(own.caughtUp-resumeWithin, own.caughtUp)
	}
	if !own.image && !own.backup && own.caughtUp != forever && !slices.ContainsFunc(j.edges[node], slow) {
		spell.To -= resumeWithin
	}
	return spell
}

// abandoned reports whether a row was under way when its destination lost its disk, and its sender gave it up at a time so
// that later mail could pass. The row must have failed.
func (j *judge) abandoned(row int, at time.Duration) bool {
	m, r := &j.messages[row], j.s.Traffic[row]
	soonest, _ := j.deadline(row, at)
	passes := func(other int) bool {
		o := &j.messages[other]
		return other != row && j.s.Traffic[other].To == r.To && (o.answer == history.Accepted || o.unsure) && o.repeated >= m.offered && o.offered <= at && soonest <= at
	}
	return slices.ContainsFunc(j.lives[r.To].losses, func(own loss) bool {
		spell := j.halfOpenSpell(r.To, own)
		heard := spread(j.edges, r.From, func(e scenario.Edge) bool { return j.mayHaveLinked(e.Link, spell.From, min(at, spell.To-1)) })[r.To]
		return spell.From < min(at, spell.To) && heard && j.underWayAt(row, own, at) && slices.ContainsFunc(j.rowsFrom()[r.From], passes)
	})
}

// outrun reports whether, by a time, a row's sender had lost its disk, and had accepted mail for the same name while it was
// half open, and no friend in reach can have told it of the row.
func (j *judge) outrun(row int, by time.Duration) bool {
	m, r := &j.messages[row], j.s.Traffic[row]
	return slices.ContainsFunc(j.lives[r.From].losses, func(own loss) bool {
		spell := j.halfOpenSpell(r.From, own)
		return m.offered <= own.lacksUntil() && slices.ContainsFunc(j.rowsFrom()[r.From], func(other int) bool {
			o := &j.messages[other]
			blind := o.unsure && max(spell.From, o.offered) < min(spell.To, o.answered)
			left := min(by, o.arrived)
			return other != row && j.s.Traffic[other].To == r.To && o.offered <= by && (o.partial > max(own.To, m.offered) || blind) &&
				!j.inHand(row, own, left) && !j.toldAFriend(row, own, left)
		})
	})
}

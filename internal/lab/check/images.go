package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// This file tells when a scenario has met the two limits of a node that opens on an old image with no sign of it.

const (
	// With no sign, a node opens this long after its start at the latest, or 2 s after its first friend has answered.
	opensWithin = 10 * time.Second
	// A friend is sure to answer within those 2 s only over a link that is no worse than this.
	promptLoss  = 0.05
	promptDelay = 100 * time.Millisecond
)

// signless returns until when a node may have worked on an image with no sign, and whether it may have at all.
func (j *judge) signless(node int, own loss) (until time.Duration, may bool) {
	if !own.image {
		return 0, false
	}
	// Friends that were given an offer since the snapshot have a sign. A letter may also leave before any friend has it.
	holders, alone := 0, false
	for _, row := range j.rowsFrom()[node] {
		switch m := &j.messages[row]; {
		case m.answered < own.From || m.offered > own.To:
		case m.unsure:
			alone = true
		case m.answer == history.Accepted && m.copies <= 1:
			alone = alone || j.erasure(node, m.offered, m.answered, 0, own.To) == own.To
		case m.answer == history.Accepted && m.offered > own.From && m.answered < own.killed:
			holders = max(holders, min(int(m.copies)-1, keepers))
		}
	}
	start, gone, silent := j.lives[node].off.Next(own.killed-1).To, 0, 0
	for _, e := range j.edges[node] {
		switch l := j.worstOf(e.Link); {
		case j.copyGone(node, e, own, own.From, forever):
			gone++
		case start != forever && (l.Loss > promptLoss || l.Delay > promptDelay || !j.timeline.Links[e.Link].UpThrough(start, start+opensWithin)):
			silent++
		case l.OnlyADials && l.A != node: // the friend must first notice the restart
			silent++
		}
	}
	// If no friend has a sign, only a destination or a sender does, and gives it at any later time.
	if alone && gone >= holders || gone >= min(len(j.edges[node]), keepers) {
		return forever, true
	}
	return own.caughtUp, gone+silent >= max(1, holders)
}

// spansImage reports whether, by a time, a node may have worked on an image with no sign, that was put back after a
// message was offered.
func (j *judge) spansImage(node int, offered, by time.Duration) bool {
	return slices.ContainsFunc(j.lives[node].losses, func(own loss) bool {
		_, may := j.signless(node, own)
		return may && offered <= own.To && own.To <= by
	})
}

// onOldImage reports whether, by a time, a node may have worked on an image with no sign, during the life of a message
// that was offered at another.
func (j *judge) onOldImage(node int, offered, by time.Duration) bool {
	return slices.ContainsFunc(j.lives[node].losses, func(own loss) bool {
		until, may := j.signless(node, own)
		return may && own.To <= by && offered <= until
	})
}

// forked reports whether, by a time, a sender may have accepted mail for a row's destination both in what an image took
// from it and while it worked on that image. The two can't be put in order, so either may fail before its deadline.
func (j *judge) forked(row int, by time.Duration) bool {
	m, r := &j.messages[row], j.s.Traffic[row]
	return slices.ContainsFunc(j.lives[r.From].losses, func(own loss) bool {
		until, may := j.signless(r.From, own)
		sentIn := func(first, last time.Duration) bool {
			return slices.ContainsFunc(j.rowsFrom()[r.From], func(other int) bool {
				o := &j.messages[other]
				return j.s.Traffic[other].To == r.To && (o.answer == history.Accepted || o.unsure) && o.repeated >= first && o.offered <= last
			}) || slices.ContainsFunc(j.h.Others, func(o history.Other) bool {
				return o.From == r.From && o.To == r.To && o.Repeated >= first && o.Offered <= last
			})
		}
		return may && own.To <= by && m.repeated >= own.From && m.offered <= until && sentIn(own.From, own.To) && sentIn(own.To, min(until, by))
	})
}

// outsideAssumptions reports whether a row had, by a time, met an image and a second fault.
func (j *judge) outsideAssumptions(row int, by time.Duration) bool {
	r, offered := j.s.Traffic[row], j.messages[row].offered
	return j.imageNotAlone(r.From, r.To, offered, by) || j.imageNotAlone(r.To, r.From, offered, by)
}

// mayBeGone reports whether, by a time, a letter's sender had lost a disk since the offer.
func (j *judge) mayBeGone(row int, by time.Duration) bool {
	return j.lives[j.s.Traffic[row].From].lost(j.messages[row].offered, forever) <= by
}

// imageNotAlone reports whether an image with no sign, at one end of a message or at a friend of that end, met a
// second fault between its snapshot and its catching up.
func (j *judge) imageNotAlone(end, other int, offered, by time.Duration) bool {
	for i, own := range j.lives[end].losses {
		if own.To > by {
			break
		}
		until, may := j.signless(end, own)
		if may && offered <= until && j.secondFault(end, i, other, min(until, by)) {
			return true
		}
		if offered <= own.caughtUp && j.misled(end, own) {
			return true
		}
	}
	return false
}

// misled reports whether a node caught up beside a friend on an image, which vouches for copies that it no longer has.
func (j *judge) misled(node int, own loss) bool {
	return slices.ContainsFunc(j.edges[node], func(e scenario.Edge) bool {
		return slices.ContainsFunc(j.lives[e.Friend].losses, func(theirs loss) bool {
			return theirs.image && theirs.From <= own.caughtUp && own.To <= theirs.caughtUp && theirs.To <= own.caughtUp
		})
	})
}

// findsItOut reports whether a row was on its way, by a time, when its destination may have learnt that it had been
// misled. That is from the first later letter of a sender that had written to it before.
func (j *judge) findsItOut(row int, by time.Duration) bool {
	to, offered := j.s.Traffic[row].To, j.messages[row].offered
	return slices.ContainsFunc(j.lives[to].losses, func(own loss) bool {
		if own.To > by || !j.misled(to, own) {
			return false
		}
		wrote := map[int]bool{}
		for other, r := range j.s.Traffic {
			switch o := &j.messages[other]; {
			case r.To != to || r.From == to || o.answer != history.Accepted && !o.unsure:
			case o.offered <= own.To:
				wrote[r.From] = true
			case wrote[r.From] && o.offered <= by && o.settled >= offered:
				return true
			default:
				wrote[r.From] = false
			}
		}
		return false
	})
}

// secondFault reports whether, from the snapshot of a node's image until a time, it gave up a friend, or any other disk
// at either end or at their friends was lost or still being made good.
func (j *judge) secondFault(node, image, other int, until time.Duration) bool {
	from := j.lives[node].losses[image].From
	if slices.ContainsFunc(j.lives[node].giveUps, func(g giveUp) bool { return from <= g.at && g.at <= until }) {
		return true
	}
	near := []int{node, other}
	for _, e := range slices.Concat(j.edges[node], j.edges[other]) {
		near = append(near, e.Friend)
	}
	for _, v := range near {
		for i, theirs := range j.lives[v].losses {
			if (v != node || i != image) && theirs.To <= until && theirs.caughtUp >= from {
				return true
			}
		}
	}
	return false
}

func rowsBySender(s *scenario.Scenario) [][]int {
	rows := make([][]int, len(s.Nodes))
	for row, r := range s.Traffic {
		rows[r.From] = append(rows[r.From], row)
	}
	return rows
}

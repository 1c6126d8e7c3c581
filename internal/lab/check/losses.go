package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// keepers is the number of friends that a node gives each copy, if it has so many in reach.
const keepers = 2

// leastTrimmed is the least mail, in bytes, for which a node trims its log.
const leastTrimmed = 16 << 10

// A loss is a rollback, a wipe or damage. At To, it may have erased what was written since From.
type loss struct {
	scenario.Span
	image    bool          // it leaves no local sign
	backup   bool          // the settings were restored too, and may lack a friend that no other knows of
	killed   time.Duration // when the node stopped writing
	caughtUp time.Duration // when its 30 s to catch up were over, or forever
}

// A giveUp is an owner's word that a node need not wait for the friend on a link, in the catch-up that it is in.
type giveUp struct {
	link int
	at   time.Duration
	// until is when it stops being sure to hold: at once if the node may not have been waiting for that friend, and
	// otherwise at the next kill.
	until time.Duration
}

// traceLosses decides how long a node owes nothing after each loss: until it runs, has room, and has all its friends.
func (j *judge) traceLosses(node int) {
	l := &j.lives[node]
	for i := range l.losses {
		loss := &l.losses[i]
		for k, g := range l.giveUps {
			friend := j.s.Links[g.link].Other(node)
			if !loss.image && g.until == 0 && g.at >= loss.To && j.joined.first(true, node, friend, loss.To, g.at) == forever {
				l.giveUps[k].until = l.off.Next(g.at).From
			}
		}
		since := earliest(j.signedBy(node, *loss), forever, append(j.friendsToCatchUp(node), j.path(node, node), clearOf(l.full))...)
		able := since
		if loss.image {
			able = earliest(loss.To, forever, append(j.friendsToCatchUp(node), j.path(node, node), clearOf(l.full))...)
		}
		if !loss.image && len(j.edges[node]) == 0 { // with no disk and nobody to ask, it waits to be given a friend
			since, able = forever, forever
		}
		l.behind = l.behind.Union(scenario.Outages{{From: loss.killed, To: able}})
		l.unsigned = l.unsigned.Union(scenario.Outages{{From: loss.killed, To: since}})
		loss.caughtUp = min(since, forever-resumeWithin) + resumeWithin
	}
}

// signedBy is when the 30 s begin in which a node must learn of a loss. An image gives no sign, and a node with no sign
// has no reason to look for a friend whose link is down.
func (j *judge) signedBy(node int, own loss) time.Duration {
	at := own.To
	for _, e := range j.edges[node] {
		if own.image {
			at = max(at, anyOf(clearOf(j.timeline.Links[e.Link]), j.givenUp(node, e.Link))(own.To))
		}
	}
	return at
}

// copyGone reports whether a friend may have lacked what a node wrote up to a time, when the node asked for it after
// a loss: the node gave it up, or it lost its disk since first, and there was no time to make that good.
func (j *judge) copyGone(node int, e scenario.Edge, own loss, first, last time.Duration) bool {
	lacked := func(since time.Duration) bool {
		return since >= first && since <= own.caughtUp && !j.couldCopy(node, e, resumeWithin+j.copyTime(node, e), since, own.killed)
	}
	return slices.ContainsFunc(j.lives[node].giveUps, func(g giveUp) bool { return g.link == e.Link && lacked(g.at) }) ||
		slices.ContainsFunc(j.lives[e.Friend].losses, func(theirs loss) bool { return theirs.From <= last && lacked(theirs.To) })
}

// unlistedBy gives the times in which the friend at the far end of an edge did not have the near end in its settings.
func (j *judge) unlistedBy(e scenario.Edge) scenario.Outages {
	if j.s.Links[e.Link].A == e.Friend {
		return j.unlisted[0][e.Link]
	}
	return j.unlisted[1][e.Link]
}

// strangers reports whether neither end of a link has had the other in its settings by a time.
func (j *judge) strangers(link int, by time.Duration) bool {
	return j.s.Links[link].Later && !slices.ContainsFunc(j.s.Faults, func(f scenario.Fault) bool {
		return f.Action == scenario.Befriend && f.Target == link && f.At <= by
	})
}

// lostCopy reports whether a node caught up from a loss without some friend's copy, or could not know that it had all.
func (j *judge) lostCopy(node int, own loss) bool {
	return own.backup || len(j.edges[node]) == 0 || slices.ContainsFunc(j.edges[node], func(e scenario.Edge) bool {
		return !j.s.Links[e.Link].Usable() || !j.strangers(e.Link, own.caughtUp) && j.copyGone(node, e, own, dawn, forever)
	})
}

// inDoubt reports whether a node could not be sure of its whole history after a loss.
func (j *judge) inDoubt(node int, own loss) bool {
	return j.lostCopy(node, own) || j.mayHaveOnlyMarked(node, own.killed)
}

// erasure finds the first loss, from a time on, that may have taken the last copy of something that a node wrote
// between first and last, or forever. At least so many friends are known to have held it. If the scenario shows that
// more must have, their copies must be gone too. Where the disks were read, they must also show that no copy was left.
func (j *judge) erasure(node int, first, last time.Duration, held int, from time.Duration) time.Duration {
	return j.firstLoss(node, from, func(own loss) bool { return own.From <= last && j.erases(node, own, first, last, held) })
}

// firstLoss finds a node's first loss of some kind from a time on, or forever.
func (j *judge) firstLoss(node int, from time.Duration, is func(loss) bool) time.Duration {
	for _, own := range j.lives[node].losses {
		if own.To >= from && is(own) {
			return own.To
		}
	}
	return forever
}

// erases is erasure, for one loss.
func (j *judge) erases(node int, own loss, first, last time.Duration, held int) bool {
	erased, lostCopies := j.foundErased(node, own, first, last)
	if !erased {
		return false
	}
	written, atOnce, inTime, gone := min(last, own.killed), 0, 0, 0
	for _, e := range j.edges[node] {
		// A node is given resumeWithin to notice that a friend is back.
		if first <= written && j.couldCopy(node, e, resumeWithin+written-first, first-resumeWithin, written) && last <= own.killed {
			atOnce = 1
		}
		if j.couldCopy(node, e, resumeWithin+secondCopyWithin+j.copyTime(node, e), written-resumeWithin, own.killed) {
			inTime++
		}
		if j.mayHaveLinked(e.Link, first, own.killed) && j.copyGone(node, e, own, first, last) {
			gone++
		}
	}
	holders := max(held, atOnce, min(inTime, keepers))
	if holders > 1 && j.mayHaveTrimmedToOne(node, written, own.killed) {
		holders = 1
	}
	return max(gone, lostCopies) >= holders
}

// disksRead is false for real processes, and if faults were listed after the run.
func (j *judge) disksRead() bool { return j.h.Measures.Disks != nil && j.h.Faults == len(j.s.Faults) }

// foundErased reports whether the disks allow that a loss, and those before its node had caught up, took all copies of
// something that was written between two times. It gives the most friends that are known to have lost one.
func (j *judge) foundErased(node int, own loss, first, last time.Duration) (erased bool, copies int) {
	for _, e := range j.lives[node].erasures {
		if own.To <= e.At && e.At <= own.caughtUp && e.First <= last && e.Last >= first {
			erased, copies = true, max(copies, e.Copies)
		}
	}
	return erased || !j.disksRead(), copies
}

// mayHaveTrimmedToOne reports whether a node may have written an old record again, between two times, with one friend
// to take it and no second since. The other friends then drop their earlier copies.
func (j *judge) mayHaveTrimmedToOne(node int, first, last time.Duration) bool {
	able := 0
	for _, e := range j.edges[node] {
		since := max(first, last-resumeWithin-j.copyTime(node, e))
		if j.couldCopy(node, e, last-since, since, last) {
			able++
		}
	}
	return j.lives[node].bytes >= leastTrimmed && able < keepers
}

// mayHaveLinked reports whether a link may have carried anything between two times. One that loses most packets may.
func (j *judge) mayHaveLinked(link int, first, last time.Duration) bool {
	outage := j.timeline.Links[link].Next(first)
	return outage.From >= first || outage.To <= last || len(j.airs[link]) > 0
}

// senderErasure is erasure, for the letter at its sender. An old disk may have the letter, and lack the outcome that had
// replaced it. Only the disks can show that.
func (j *judge) senderErasure(row int, from time.Duration) time.Duration {
	m, sender := &j.messages[row], j.s.Traffic[row].From
	return j.firstLoss(sender, from, func(own loss) bool {
		lacks := own.From <= m.answered || j.disksRead() && own.From <= m.settled && j.mayHaveEnded(row, own.killed)
		return lacks && j.erases(sender, own, m.offered, m.answered, min(int(m.copies)-1, keepers))
	})
}

// mayHaveEnded reports whether a letter may have had an outcome by a time, whether or not a client saw that.
func (j *judge) mayHaveEnded(row int, by time.Duration) bool {
	m, r := &j.messages[row], j.s.Traffic[row]
	early, _ := j.lives[r.From].deadlineSlack(m.offered, by, r.Deadline)
	return m.arrived != forever || min(m.offered+r.Deadline-early, m.cancel.From, m.settled) <= by ||
		len(j.lives[r.To].losses) > 0 || j.unreadable(r.To, m) || j.historyLost(row, by)
}

// inboxErasure is erasure, for the entry at its destination. Mail to oneself can be read with no friend's copy, and
// so can an entry that fits at no friend. That one is never called delivered.
func (j *judge) inboxErasure(row int) time.Duration {
	m, r := &j.messages[row], j.s.Traffic[row]
	if r.From == r.To {
		return j.senderErasure(row, m.offered)
	}
	taken := min(m.settled, m.arrived, j.h.End)
	return j.firstLoss(r.To, m.offered, func(own loss) bool {
		held := 1
		// A client that looks late does not show when it was taken, and there may be room again by then.
		if m.state != history.Delivered && j.disksRead() && m.offered <= own.killed && j.mayHaveOnlyMarked(r.To, min(taken, own.killed)) {
			held = 0
		}
		return own.From <= taken && j.erases(r.To, own, m.offered, taken, held)
	})
}

// outcomeErasure is senderErasure for a letter that did arrive. Its outcome may have had no room where the letter had.
func (j *judge) outcomeErasure(row int, from time.Duration) time.Duration {
	m, sender := &j.messages[row], j.s.Traffic[row].From
	at := j.firstLoss(sender, from, func(own loss) bool { return j.erases(sender, own, m.offered, m.answered, 0) })
	cramped := func(own loss) bool { return own.To == at && j.mayHaveOnlyMarked(sender, own.killed) }
	if m.arrived != forever && j.disksRead() && slices.ContainsFunc(j.lives[sender].losses, cramped) {
		return at
	}
	return forever
}

// historyLost reports whether, by a time, an end of a message had caught up in doubt of what became of it.
func (j *judge) historyLost(row int, by time.Duration) bool {
	return j.doubted(row, by, j.inDoubt) || j.orphaned(row, by)
}

// doubted is historyLost, for one cause of doubt. A destination's doubt covers only the letters that may have left
// before the loss, or while an old image passed for sound. A sender's covers those that it had been offered.
// With ask_first = false a later letter may leave for the lost era too, unless clocks show that nobody can have taken it.
func (j *judge) doubted(row int, by time.Duration, doubts func(node int, own loss) bool) bool {
	m, r := &j.messages[row], j.s.Traffic[row]
	from, to := &j.lives[r.From], &j.lives[r.To]
	return slices.ContainsFunc(to.losses, func(own loss) bool {
		over := own.To
		if own.image {
			over = own.caughtUp
		}
		unasked := j.leftBlindly(row, by) || j.h.Unasked && !j.timedAfter(row, own, by)
		return own.To <= by && (j.mayHaveLeft(row, over) || unasked && !j.knewOf(row, own, by)) && doubts(r.To, own)
	}) || slices.ContainsFunc(from.losses, func(own loss) bool {
		return m.offered <= own.To && own.To <= by && doubts(r.From, own)
	})
}

// mayHaveLeft reports whether a sender's question about a letter may have reached its destination by a time.
func (j *judge) mayHaveLeft(row int, by time.Duration) bool {
	r, offered := j.s.Traffic[row], j.messages[row].offered
	return offered <= by && spread(j.edges, r.From, func(e scenario.Edge) bool { return j.mayHaveLinked(e.Link, offered, by) })[r.To]
}

// reborn reports whether, by a time, a repeat with its key may have made a message anew at a sender that had lost it.
func (j *judge) reborn(row int, by time.Duration) bool {
	m, from := &j.messages[row], j.s.Traffic[row].From
	if m.unsure && j.lives[from].lost(m.offered, m.tried) <= min(by, m.repeated) {
		return true
	}
	by = min(by, m.repeated)
	return m.repeated > m.answered && m.answer == history.Accepted && (j.senderErasure(row, m.offered) <= by || j.onOldImage(from, m.offered, by))
}

// forgottenAtAllEnds reports whether a repeat may have become a second letter: it is the same one only while either
// end has a record of it.
func (j *judge) forgottenAtAllEnds(row int, by time.Duration) bool {
	m, r := &j.messages[row], j.s.Traffic[row]
	return j.reborn(row, by) && (j.inboxErasure(row) <= by || j.readAloneAndLost(row, by) || r.From == r.To && j.onOldImage(r.To, m.offered, by))
}

package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// takeMark is for a read that is marked as recovered. That excuses its order, so it must be true.
func (j *judge) takeMark(row int, reader uint, at time.Duration) {
	if j.r.Counts["recovered"]++; !j.readBeforeADoubt(row, reader, at) && !j.explainsMark(row, at) {
		j.falseStatus(j.aboutRow(row), "marked as recovered %s, which no fault explains", moment(at))
	}
}

// takeWarning is for the first time that a node tells a reader of one list that its cursor has lost its place.
func (j *judge) takeWarning(node int, at time.Duration) {
	if j.r.Counts["lost_place"]++; j.lives[node].lost(dawn, at) > at {
		j.falseStatus(j.aboutNode(node, at), "said %s that a cursor had lost its place, with no lost disk", moment(at))
	}
}

// readBeforeADoubt reports whether a reader had a row before a loss that left its node unsure of its history.
// Whether the row may come again is judged apart from this.
func (j *judge) readBeforeADoubt(row int, reader uint, by time.Duration) bool {
	m, to := &j.messages[row], j.s.Traffic[row].To
	return m.readBy&(1<<reader) != 0 && j.firstLoss(to, m.arrived, func(own loss) bool { return j.inDoubt(to, own) }) <= by
}

// cursorNames is how many messages from before a catch-up a cursor can name.
const cursorNames = 32

// passedSince counts the other messages from before a loss that a reader has had since it first had a row.
func (j *judge) passedSince(row int, again history.Read) int {
	losses, passed, since := j.lives[again.Node].losses, map[int]bool{}, false
	for _, read := range j.h.Reads {
		other, known := j.rowOf[sentID{read.From, read.ID}]
		if !known || read.Node != again.Node || read.Reader != again.Reader || read.At > again.At {
			continue
		}
		older := func(own loss) bool { return j.messages[other].offered <= own.caughtUp && own.To <= read.At }
		if since = since || other == row; since && other != row && slices.ContainsFunc(losses, older) {
			passed[other] = true
		}
	}
	return len(passed)
}

// explainsMark reports whether, by a time, faults can have kept a row from being both listed and in order.
func (j *judge) explainsMark(row int, by time.Duration) bool {
	return j.onOldImage(j.s.Traffic[row].To, j.messages[row].offered, by) || j.turnedUp(row, by)
}

// explainsOrder is stricter. An image alone lets later mail pass only a letter that its sender has given up.
func (j *judge) explainsOrder(row int, by time.Duration) bool {
	soonest, _ := j.deadline(row, by)
	return j.turnedUp(row, by) || soonest <= by && j.explainsMark(row, by)
}

// turnedUp reports whether, by a time, a destination may have caught up without a row that it had taken, and a copy may
// then have come back. One lost disk among sound friends with room explains nothing, and nor does any fault at the sender.
func (j *judge) turnedUp(row int, by time.Duration) bool {
	r, offered := j.s.Traffic[row], j.messages[row].offered
	return slices.ContainsFunc(j.lives[r.To].losses, func(own loss) bool {
		returns := func(e scenario.Edge) bool {
			return j.putBack(e.Friend, offered, own.To, by) || j.unasked(r.To, e, own, by)
		}
		return own.To <= by && offered <= own.To && (j.inDoubt(r.To, own) || j.misled(r.To, own) || j.takenAlone(r, row, own)) &&
			(j.putBack(r.To, offered, own.To, by) || slices.ContainsFunc(j.edges[r.To], returns))
	})
}

// putBack reports whether, between two times, a node got a copy of its disk from after an offer.
func (j *judge) putBack(node int, offered, after, by time.Duration) bool {
	return slices.ContainsFunc(j.lives[node].losses, func(back loss) bool { return offered <= back.From && after < back.To && back.To <= by })
}

// unasked reports whether, by a time, a catch-up had done without a friend that was given up or not in the settings.
func (j *judge) unasked(node int, e scenario.Edge, own loss, by time.Duration) bool {
	return slices.ContainsFunc(j.lives[node].giveUps, func(g giveUp) bool { return g.link == e.Link && own.To <= g.at && g.at <= by }) ||
		!j.strangers(e.Link, own.To) && !j.unlistedBy(scenario.Edge{Link: e.Link, Friend: node}).UpThrough(own.To, min(by, own.caughtUp))
}

// takenAlone reports whether a loss may have taken mail to the node itself, which needs no friend.
func (j *judge) takenAlone(r scenario.Row, row int, own loss) bool {
	m := &j.messages[row]
	return r.From == r.To && (m.unsure || m.copies <= 1) && own.From <= m.repeated
}

package check

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// cursorNames is how many messages a cursor knows by their ids.
const cursorNames = 32

// takeMark is for a read that is marked as recovered. That excuses its order, so it must be true.
func (j *judge) takeMark(row int, at time.Duration) {
	if j.r.Counts["recovered"]++; !j.explainsMark(row, at) {
		j.falseStatus(j.aboutRow(row), "marked as recovered %s, which no fault explains", moment(at))
	}
}

// cursorOverflowed reports whether, from a time until a read, its reader has had more messages than a cursor can name.
func (j *judge) cursorOverflowed(read history.Read, since time.Duration) bool {
	others := 0
	for _, r := range j.h.Reads {
		if r.Node == read.Node && r.Reader == read.Reader && r.ID != read.ID && since <= r.At && r.At <= read.At {
			others++
		}
	}
	return others >= cursorNames
}

// explainsMark reports whether, by a time, faults can have kept a row from being both listed and in order. Its destination
// must have lost a disk since it was offered, and then have opened without something that it had taken. One lost disk
// among sound friends with room explains nothing, and nor does any fault at the sender.
func (j *judge) explainsMark(row int, by time.Duration) bool {
	r, offered := j.s.Traffic[row], j.messages[row].offered
	return slices.ContainsFunc(j.lives[r.To].losses, func(own loss) bool {
		if until, may := j.signless(r.To, own); may {
			return own.To <= by && offered <= until
		}
		return own.To <= by && offered <= own.To && (j.inDoubt(r.To, own) || j.misled(r.To, own) || j.takenAlone(r, row, own))
	})
}

// takenAlone reports whether a loss may have taken mail to the node itself, which needs no friend.
func (j *judge) takenAlone(r scenario.Row, row int, own loss) bool {
	m := &j.messages[row]
	return r.From == r.To && (m.unsure || m.copies <= 1) && own.From <= m.repeated
}

package check

import (
	"sync"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A body is all that identifies a message besides its id.
type body struct {
	from, to, bytes int
	digest          uint32
}

// An inbox follows one client's cursor.
type inbox struct {
	rewinds   int32
	rereading bool // nothing new has been read since the last rewind
}

// takeReads checks that each read is a message that was sent to that node, intact, once and in order.
func (j *judge) takeReads() {
	v := &j.r.Violations
	inboxes := make([]inbox, len(j.s.Nodes))
	latest := map[[2]int]int{} // the highest row that has arrived, for each sender and destination
	identify := j.identifier()
	var scratch []byte
	for _, read := range j.h.Reads {
		box := &inboxes[read.Node]
		if read.Rewound {
			*box = inbox{box.rewinds + 1, true}
		}
		row, ok := identify(read)
		if !ok {
			continue
		}
		m, r, about, at := &j.messages[row], j.s.Traffic[row], j.aboutRow(row), moment(read.At)
		if read.Hops > scenario.MaxHops {
			j.violation(&v.OverHopLimit, "over_hop_limit", about, "arrived %s after %d hops", at, read.Hops)
		}
		scratch = j.s.AppendBody(scratch[:0], row)
		switch {
		case read.Node != r.To || read.From != r.From:
			j.violation(&v.Misdelivered, "misdelivered", about, "read %s by %s, as mail from %s", at, j.name(read.Node), j.name(read.From))
			m.damaged = true
		case read.Bytes != r.Bytes || read.Digest != history.Digest(scratch):
			j.violation(&v.Corrupted, "corrupted", about, "read %s as %d bytes that differ from the %d sent", at, read.Bytes, r.Bytes)
			m.damaged = true
		case m.arrived == forever:
			m.arrived, m.hops, m.readIn, box.rereading = read.At, int32(read.Hops), box.rewinds, false
			j.r.Arrived++
			if later := latest[[2]int{r.From, r.To}]; later <= row {
				latest[[2]int{r.From, r.To}] = row
			} else if !m.unsure && !j.dilemma(DilemmaHeld, func() bool { return j.heldAway(r.To, m.offered, dawn, read.At) }) {
				j.violation(&v.Reordered, "reordered", about, "arrived %s, after row %d", at, later)
			}
		case box.rereading && m.readIn < box.rewinds && read.ID == m.id:
			// An inbox is read oldest first, so all that comes again after a rewind comes once, before anything new.
			m.readIn = box.rewinds
			j.r.Counts["reread"]++
		case j.dilemma(DilemmaUndone, func() bool { return j.undone(r, m, read.At) }):
		default:
			j.violation(&v.Duplicated, "duplicated", about, "arrived %s and again %s", moment(m.arrived), at)
		}
	}
}

// identifier returns a function that finds the row of a read. A read with an id that no client was given is known
// by its body. It is a violation, unless the answer to that row's offer was lost.
func (j *judge) identifier() func(history.Read) (row int, ok bool) {
	unanswered := j.rowsByBody(func(m *message) bool { return m.answer == history.NoAnswer })
	others := sync.OnceValue(func() map[body][]int {
		return j.rowsByBody(func(m *message) bool { return m.answer != history.Skipped })
	})
	anySender := sync.OnceValue(func() map[history.ID]int {
		rows := map[history.ID]int{}
		for key, row := range j.rowOf {
			rows[key.id] = max(rows[key.id], row)
		}
		return rows
	})
	return func(read history.Read) (int, bool) {
		key, b := sentID{read.From, read.ID}, body{read.From, read.Node, read.Bytes, read.Digest}
		if row, ok := j.rowOf[key]; ok {
			return row, true
		}
		if rows := unanswered[b]; len(rows) > 0 {
			unanswered[b], j.rowOf[key], j.messages[rows[0]].id = rows[1:], rows[0], read.ID
			return rows[0], true
		}
		if row, ok := anySender()[read.ID]; ok {
			return row, true
		}
		v, at := &j.r.Violations, moment(read.At)
		switch rows := others()[b]; {
		case len(rows) == 0:
			j.violation(&v.Misdelivered, "misdelivered", j.aboutNode(read.Node, read.At),
				"read %d bytes %s that %s never sent to it", read.Bytes, at, j.name(read.From))
		case j.messages[rows[0]].answer.Refused():
			j.falseStatus(j.aboutRow(rows[0]), "refused, but it arrived %s", at)
		case j.dilemma(DilemmaRepeat, func() bool { return j.twinned(rows[0]) }):
		case j.messages[rows[0]].arrived != forever:
			return rows[0], true
		default:
			j.violation(&v.Corrupted, "corrupted", j.aboutRow(rows[0]), "read %s with an id that its sender was not given", at)
			j.messages[rows[0]].damaged = true
		}
		return 0, false
	}
}

func (j *judge) rowsByBody(wanted func(*message) bool) map[body][]int {
	rows := map[body][]int{}
	for row, r := range j.s.Traffic {
		if wanted(&j.messages[row]) {
			b := body{r.From, r.To, r.Bytes, history.Digest(j.s.Body(row))}
			rows[b] = append(rows[b], row)
		}
	}
	return rows
}

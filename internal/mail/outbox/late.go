package outbox

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// This file is about records that turned up only after a later term had begun.

// raiseNumbers is for a destination whose last is of a lost term, and above letters that this boot has accepted. Those were
// offered after all that it has taken. So they get new numbers in the same order, if none of them can have left.
func (q *queue) raiseNumbers(now time.Duration, last mark.Mark) {
	o := q.o
	if q.open.first == nil || q.open.first.number.Term >= last.Term || o.log.Fresh(last) {
		return
	}
	var letters []*message
	size := 0
	for _, m := range o.lineup.unsettled {
		if m.to != q.to || m.unsettled == nil || !o.log.Fresh(m.number) || !m.pending() && !m.bound {
			continue
		}
		keptIn, _ := o.log.Past.Late(m.number)
		keepsID := m.tag.Keyed() || letter.MovedTag(m.number).Keyed() && o.carrier.Stage(m) == Plain
		if m.bound || m.left || keptIn != 0 || m.standing != inPlace || m.shared != 0 || o.Origins[m.tag] != nil || !keepsID {
			return
		}
		letters, size = append(letters, m), size+m.cost
	}
	if len(letters) == 0 || letters[0].number.Term >= last.Term || !o.log.Room(maillog.Ordinary, size) {
		return
	}
	for _, m := range letters {
		body := o.body(m)
		if len(body)+len(m.trailer) != m.size { // the store has broken, and nothing more is written
			return
		}
		m.firstTry = m.firstTry || !m.tag.Keyed()
		m.tag = cmp.Or(m.tag, letter.MovedTag(m.number))
		was := m.number
		o.renumber(now, m, body)
		o.repeatPurge(now, was, body)
	}
}

// dropMoved follows a replay. It drops the first record of each letter that raiseNumbers gave a tag. Others are twins.
func (ld *loader) dropMoved() {
	o := ld.o
	drop := func(number mark.Mark, tag letter.Tag) {
		if first, moved := tag.FirstNumber(number); moved {
			delete(o.catalog.byNumber, first)
		}
	}
	for number, m := range o.catalog.byNumber {
		drop(number, m.tag)
	}
	for i := range o.ledger.finals.Len() {
		drop(o.ledger.finals.number(i), o.ledger.tag(i))
	}
}

// cancelUnplaced keeps the order too. A letter that turned up late may have been offered after one with a higher number.
func (ld *loader) cancelUnplaced(now time.Duration, all []*message) {
	next := map[*destination]mark.Term{} // of the nearest later letter that may still arrive
	for _, m := range slices.Backward(all) {
		if m.forgotten || m.final != nil {
			continue
		}
		keptIn, unplaced := ld.log.Past.Late(m.number)
		if later := next[m.to]; unplaced && m.number.Term < later && later < keptIn && m.pending() {
			ld.o.timetable.lapse(now, m)
		} else if keptIn == 0 && m.pending() {
			next[m.to] = m.number.Term
		}
	}
}

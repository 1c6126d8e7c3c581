package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/timers"
	"harborline.example/voltmesh/internal/wire"
)

// A timetable fails letters at their deadlines, and shelves the oldest failed ones if there are too many.
type timetable struct {
	component
	deadlines timers.Heap[*message] // on the log's clock
	overdue   timers.Heap[*message] // the unconfirmed, in the order in which they would be abandoned
}

func (t *timetable) waiting() int { return t.deadlines.Len() + t.overdue.Len() }

// lapseKind says whether a letter has ever left. The lack of a note of its era would not do, as v0.4 let letters leave on
// its friends' word. Any one of those would have told this boot.
func (t *timetable) lapseKind(m *message) byte {
	if m.final == nil && !m.left && m.shared == 0 && t.log.Friends.Heard() {
		return kindUnsentLapse
	}
	return kindLapse
}

func (t *timetable) advance(now time.Duration) (next time.Duration) {
	o := t.o
	clock := t.log.Clock(now)
	for t.deadlines.Next() <= clock {
		m := t.deadlines.Pop()
		o.lineup.leaveToLapse(now, m)
		t.lapse(now, m)
	}
	t.log.Promise(t.deadlines.Len() * maillog.RecordOverhead) // a lapse can outweigh the body that it frees
	next = t.log.KeepTime(now, min(t.deadlines.Next(), o.author.Deadline()))
	for t.tooManyUnconfirmed() {
		if !t.log.Room(maillog.Small, 0) {
			next = min(next, now+retryWhenFull)
			break
		}
		if m := t.overdue.Pop(); m.final == nil {
			o.settlement.settle(now, m, o.shelf.verdictFor(now, m))
			o.shelf.count(now, o.ledger.finals.of(m.number), 1)
		}
	}
	if due := t.deadlines.Next(); due != wire.Never {
		next = min(next, now+due-clock)
	}
	return next
}

// tooManyUnconfirmed is false for a whole outbox whose deadlines have passed, unless that has filled a small disk.
func (t *timetable) tooManyUnconfirmed() bool {
	n := t.overdue.Len()
	return n > maxLetters || t.o.budget.failedMailCrowdsOut() || n > 0 && n > t.log.Memory() && !t.log.Room(maillog.Ordinary, mail.MaxBody)
}

// lapse makes a letter unconfirmed. That also goes for one whose outcome is written, if it cannot be shown in time.
func (t *timetable) lapse(now time.Duration, m *message) {
	o := t.o
	if m.pending() && t.log.Clock(now) < m.due {
		o.carrier.Outdated(now, m)
	}
	o.herald.end(now, m)
	t.deadlines.Set(m, wire.Never)
	m.lapse = newEvent(t.log.AppendEnd(now, encodeNote(t.lapseKind(m), m.number), m.home))
	t.log.Ended(t.log.Key(m.number))
	o.ledger.putLapse(-1, m.number, m.lapse)
	t.overdue.Set(m, m.rank())
	if m.final == nil {
		o.countFailure(now, m)
		o.live, m.cost = o.live-m.stored(), m.cost-m.stored()
		if m.cancelledBy.None() {
			t.stopSending(now, m)
		}
	}
}

// stopSending has a cancel go in place of a letter's body.
func (t *timetable) stopSending(now time.Duration, m *message) {
	t.o.dropBody(m)
	if q := m.to.queue; m.chain == &q.open || m.chain == &q.outrun || m.standing == aside {
		t.o.unlink(now, m)
		q.cancel(m)
	}
	t.o.ask(now, m)
}

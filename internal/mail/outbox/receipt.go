package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
)

// A destination whose friends can keep nothing of a letter gives a receipt for it. That is stored with the letter's era,
// and shown whenever the letter is named. So a destination that has lost its disk does not take the letter for a new one.

// eraNote says what a letter is bound to.
func (m *message) eraNote() []byte {
	note := m.era.Append(encodeNote(kindEra, m.number))
	if m.receipt.None() {
		return note
	}
	return m.receipt.Append(note, none)
}

func (o *Outbox) setReceipt(m *message, receipt mark.Ticket) {
	more := 0
	switch {
	case m.receipt.None() && !receipt.None():
		more = ticketCost
	case receipt.None() && !m.receipt.None():
		more = -ticketCost
	}
	m.receipt, m.cost, o.live = receipt, m.cost+more, o.live+more
}

// hearBlank takes an answer's blank receipt, if it has one. Letters that are bound from now on get that. Those that are
// bound already get it too, and show it, since the destination can do nothing with them until then.
func (q *queue) hearBlank(now time.Duration, blank mark.Ticket) {
	if q.o.log.Stuck(now) || !q.o.log.Room(maillog.Small, 0) {
		blank = mark.Ticket{}
	}
	before := q.blank
	if q.blank = blank; blank.None() || !before.None() {
		return
	}
	for _, c := range [...]*chain{&q.open, &q.cancelled} {
		for m := c.first; m != nil; m = m.after {
			if m.bound && m.era == q.to.era && m.receipt.None() {
				q.o.setReceipt(m, blank)
				m.receiptAt = q.o.log.Append(now, m.eraNote()).Mark
				if m.left {
					q.o.ask(now, m)
				}
			}
		}
	}
}

// keepReceipt takes that for an entry. One from an earlier term stays, or the destination could not tell what it has lost.
func (o *Outbox) keepReceipt(now time.Duration, m *message, receipt mark.Ticket) {
	if !receipt.None() && receipt != m.receipt && m.pending() && (m.receipt.None() || m.receipt.Term == receipt.Term) {
		o.setReceipt(m, receipt)
		o.log.Append(now, m.eraNote())
	}
}

// mayAsk reports whether an ask need wait neither for its letter's record, nor for the note of its receipt.
func (q *queue) mayAsk(now time.Duration, m *message) bool {
	return q.reached(m.number, maillog.Durable) && (q.o.log.Stuck(now) || q.reached(m.receiptAt, maillog.Safe))
}

// shownReceipt is none until a crash would not take it.
func (o *Outbox) shownReceipt(m *message) mark.Ticket {
	if !o.log.Reached(maillog.Safe, m.receiptAt) && !o.log.Reached(maillog.Confirmed, m.receiptAt) {
		return mark.Ticket{}
	}
	return m.receipt
}

// reopenUncopied is for a destination that may have lost its disk. Later letters must follow those that it takes again.
func (q *queue) reopenUncopied(now time.Duration) {
	var letters []*message
	for m := q.uncopied.first; m != nil; m = m.after {
		if !m.receipt.None() && m.pending() {
			letters = append(letters, m)
		}
	}
	if letters == nil {
		return
	}
	startOver := func(m *message) {
		m.waiting = true
		q.path.Add(now-(q.o.log.Clock(now)-m.accepted), m.size)
		q.o.ask(now, m)
	}
	for _, m := range letters {
		startOver(m)
	}
	for m := q.open.first; m != nil; m = m.after {
		if letters = append(letters, m); m.begun { // it must leave the window to those that it now follows
			q.release(m)
			startOver(m)
		}
	}
	sorts.By(letters, func(a, b *message) int { return a.number.Compare(b.number) })
	for _, m := range letters {
		m.chain.remove(m)
		q.open.push(m)
	}
	q.unbound = q.open.first
}

// sendAgain is for a letter whose entry is lost. It reports whether the destination will take it under its receipt.
func (o *Outbox) sendAgain(now time.Duration, m *message, report letter.Report, era mark.Term) bool {
	q := m.to.queue
	if report.Receipt.None() || report.Receipt != m.receipt || m.chain != &q.open || era != q.to.era {
		return false
	}
	m.era = era
	o.log.Append(now, m.eraNote())
	q.resend(m)
	return true
}

// renewReceipt is like sendAgain, within an era. The letter leaves once that is stored. It is done only once, as the
// destination may lose the second entry too, and then answer a request that was held up.
func (o *Outbox) renewReceipt(now time.Duration, m *message, renewed mark.Ticket) {
	q, wanted := m.to.queue, m.receipt.Mark
	if wanted.Place += letter.RenewedPlace; renewed.Mark != wanted || m.chain != &q.open {
		return
	}
	o.setReceipt(m, renewed)
	m.ready, m.readyAhead = o.log.Append(now, m.eraNote()).Mark, maillog.Home{}
	q.resend(m)
}

// receiptIsCleared reports whether a refusal says that no entry was lost under the letter's receipt.
func (m *message) receiptIsCleared(report letter.Report) bool {
	upTo := report.Receipt
	return upTo.Term == m.receipt.Term && upTo.Boot == m.receipt.Boot && m.receipt.Place <= upTo.Place
}

package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
)

// A repeat of its key gives a passed letter a new number at once, so that later mail stays behind it. If the letter may have
// arrived under its former number, it is first asked about by that, and its destination keeps that verdict until it settles.

// renumberUnsure is renumber for such a letter.
func (o *Outbox) renumberUnsure(now time.Duration, m *message, body []byte) {
	if m.former.None() && m.receipt.None() && m.role == "" {
		m.former = m.number
		o.renumber(now, m, body)
	}
}

// asksAsFormer reports whether the destination has yet to tell this boot that it lacks the letter under its former number.
func (m *message) asksAsFormer() bool { return !m.former.None() && !m.lackedAsFormer }

// askedAs is the number that requests give.
func (m *message) askedAs() mark.Mark {
	if m.asksAsFormer() {
		return m.former
	}
	return m.number
}

// askedAs returns the letter that a report is about, or nil.
func (q *queue) askedAs(number mark.Mark) *message {
	q.repeated = slices.DeleteFunc(q.repeated, func(m *message) bool { return m.final != nil })
	if i := slices.IndexFunc(q.repeated, func(m *message) bool { return m.askedAs() == number }); i >= 0 {
		return q.repeated[i]
	}
	if m := q.o.catalog.byNumber[number]; m == nil || m.final != nil || !m.asksAsFormer() {
		return m
	}
	return nil
}

// hearLackedAsFormer lets the letter, or its cancel, go under its present number.
func (q *queue) hearLackedAsFormer(now time.Duration, m *message) {
	m.lackedAsFormer = true
	if q.resend(m); m.cancelled() {
		q.o.ask(now, m)
	}
}

// keepFormer lowers the oldest that a name is told.
func (d *destination) keepFormer(oldest mark.Mark) mark.Mark {
	if d.queue != nil {
		for _, m := range d.queue.repeated {
			if m.final == nil && (oldest.None() || m.former.Less(oldest)) {
				oldest = m.former
			}
		}
	}
	return oldest
}

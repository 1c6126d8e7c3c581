package maillog

import (
	"slices"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
)

// Calls are clients' calls that wait for their records to be Confirmed. The zero value has none.
type Calls struct{ waiting []call } // by mark

type call struct {
	mark mark.Mark
	done func(error)
}

func (c call) confirm(l *Log) {
	if !c.mark.None() {
		l.Confirmations[l.Copier.CopiesOf(l.Key(c.mark))]++
	}
	c.done(nil)
}

// Len is the number of calls.
func (c *Calls) Len() int { return len(c.waiting) }

// Await has done called once, perhaps at once.
func (c *Calls) Await(l *Log, m mark.Mark, done func(error)) {
	if l.Reached(Confirmed, m) {
		call{m, done}.confirm(l)
		return
	}
	l.row.Awaited = mark.Max(l.row.Awaited, m)
	i := len(c.waiting)
	for i > 0 && m.Less(c.waiting[i-1].mark) {
		i--
	}
	c.waiting = slices.Insert(c.waiting, i, call{m, done})
}

// Answer ends the calls that need wait no longer. A write that has failed is tried again, so its call is in doubt.
func (c *Calls) Answer(l *Log) {
	for len(c.waiting) > 0 && l.Reached(Confirmed, c.waiting[0].mark) {
		first := c.waiting[0]
		c.waiting[0], c.waiting = call{}, c.waiting[1:]
		first.confirm(l) // it may call Await
	}
	if l.Failing() {
		c.Abandon()
	}
}

// Abandon ends all calls.
func (c *Calls) Abandon() {
	for _, call := range c.waiting {
		call.done(mail.ErrInDoubt)
	}
	c.waiting = nil
}

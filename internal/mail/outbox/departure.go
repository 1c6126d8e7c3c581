package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// While the node's disk takes no writes, no letter can have a note of its era. A departure at the friends stands in for that.

// departed reports whether every friend has a departure for a letter, in its destination's era. If not, it has one stored.
func (o *Outbox) departed(q *queue, m *message) bool {
	if slices.ContainsFunc(o.log.Departures(), func(d maillog.Departure) bool {
		return d.To == q.to.name && d.Era == q.to.era && !d.UpTo.Less(m.number) && o.log.AtEveryFriend(d)
	}) {
		return true
	}
	last := q.open.last
	for last != nil && !o.log.Reached(maillog.Durable, last.number) {
		last = last.before
	}
	if last != nil && !last.number.Less(m.number) {
		d := maillog.Departure{To: q.to.name, Era: q.to.era, UpTo: last.number}
		o.departures[d] = true
		o.log.Depart(d)
	}
	return false
}

// followDepartures takes in those of earlier boots as friends tell of them, and ends those that are no longer needed.
func (o *Outbox) followDepartures(now time.Duration) {
	for _, d := range o.log.Departures() {
		to := o.names[d.To]
		if to == nil || o.oldest(to).None() || d.UpTo.Less(o.oldest(to)) {
			delete(o.departures, d)
			o.log.EndDeparture(d)
		} else if !o.departures[d] {
			o.departures[d] = true
			for _, m := range to.letters {
				if m.final == nil && !m.left && m.standing != outrun && !d.UpTo.Less(m.number) {
					o.unbind(now, m)
					m.bound, m.left, m.era = true, true, d.Era
					m.departure, m.ready, m.readyAhead = &d, mark.Mark{}, maillog.Home{}
				}
			}
		}
	}
}

// A departure of an earlier boot may have reached only some friends, and the next boot may hear another. So its letters
// wait until each has it, or until they have notes after all.

func (o *Outbox) mayLeaveAgain(m *message) bool {
	return !m.ready.None() && o.lasts(m.ready, maillog.Safe) || o.log.AtEveryFriend(*m.departure)
}

func (o *Outbox) lacksNote(now time.Duration, m *message) bool {
	return m != nil && m.departure != nil && m.ready.None() && !o.log.Stuck(now) && o.mayNote(m)
}

// noteDeparted writes notes for the next of those letters.
func (o *Outbox) noteDeparted(now time.Duration, q *queue) {
	const most = 1024
	for m, n := q.next, 0; n < most && o.lacksNote(now, m); m, n = m.after, n+1 {
		m.ready = o.log.Append(now, m.eraNote()).Mark
	}
}

// mayHaveDeparted reports whether a letter of an earlier boot only seems not to have left, as no friend has been heard yet.
func (o *Outbox) mayHaveDeparted(now time.Duration, m *message) bool {
	return !m.left && !o.log.Fresh(m.number) && !o.log.Heard() && !o.log.Unanswered(now)
}

// departedSince reports whether a letter may have left in a later era too. A refusal from before then says nothing of that.
func (o *Outbox) departedSince(m *message, era mark.Term) bool {
	return slices.ContainsFunc(o.log.Departures(), func(d maillog.Departure) bool {
		return d.To == m.to.name && d.Era > era && !d.UpTo.Less(m.number)
	})
}

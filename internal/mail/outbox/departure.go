package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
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
				if m.final == nil && !m.left && !d.UpTo.Less(m.number) {
					o.unbind(now, m)
					m.bound, m.left, m.era = true, true, d.Era
				}
			}
		}
	}
}

package outbox

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A letter leaves a siding only under a new number, whether to go or to fail, as its destination may have forgotten all that
// is as low as the old one. Its first number stays its place: among her letters, in the list of those that wait, and in time.
//
// The destination cannot see that place, so the sender keeps it. Such a letter is cancelled if a later one of hers may have passed it.

func (m *message) place() mark.Mark {
	if q := m.to.queue; q != nil {
		return q.o.placeOf(m)
	}
	return m.number
}

// placeOf also takes a letter that has settled, while that is in [Outbox.unsettled].
func (o *Outbox) placeOf(m *message) mark.Mark { return cmp.Or(o.places[m], m.number) }

func (o *Outbox) searchPlace(letters []*message, place mark.Mark) (int, bool) {
	return slices.BinarySearchFunc(letters, place, func(m *message, place mark.Mark) int { return o.placeOf(m).Compare(place) })
}

// list adds a letter to the unsettled ones, unless it has its place among them.
func (o *Outbox) list(m *message) {
	i, found := len(o.unsettled), false
	if i > 0 && !o.placeOf(o.unsettled[i-1]).Less(o.placeOf(m)) {
		i, found = o.searchPlace(o.unsettled, o.placeOf(m))
	}
	if !found || o.unsettled[i] != m {
		o.unsettled = slices.Insert(o.unsettled, i, m)
	}
}

// leaveSiding puts a letter in line.
func (o *Outbox) leaveSiding(now time.Duration, m *message, body []byte) {
	presumed, was := m.presumed, m.number
	o.places[m] = m.place()
	o.dequeue(now, m)
	m.number, m.size, m.presumed = none, len(body)+len(m.trailer), presumed
	o.number(now, m, body, nil)
	o.repeatPurge(now, was, body)
}

// leaveToLapse comes just before a lapse. The destination then refuses the letter by its key, which no loss here undoes.
func (o *Outbox) leaveToLapse(now time.Duration, m *message) {
	if m.isAside() && o.log.Room(maillog.Small, len(m.trailer)) {
		m.bodiless = true // for its record
		o.leaveSiding(now, m, nil)
		m.bodiless = false
		o.log.Join()
	}
}

// leaveToCancel is like leaveToLapse. The body stays, as the lapse comes later.
func (o *Outbox) leaveToCancel(now time.Duration, m *message) {
	if !m.isAside() || !o.log.Room(maillog.Ordinary, m.cost) {
		return
	}
	if body := o.body(m); len(body)+len(m.trailer) == m.size {
		o.leaveSiding(now, m, body)
		o.log.Join()
	}
}

// cancelDisplaced follows a replay. It is for a log that may lack, or has lacked, more than its last records.
func (o *Outbox) cancelDisplaced(now time.Duration, all []*message) {
	for _, m := range all {
		switch {
		case !m.pending() || m.bodiless:
		case !m.isAside():
			for s := m.to.queue.yard.of(m.person()); s != nil && s.first != nil && s.first.place().Less(m.place()); {
				o.lapse(now, s.first)
			}
		case o.placeInDoubt(m):
			o.lapse(now, m)
		}
	}
}

func (o *Outbox) placeInDoubt(m *message) bool {
	return o.log.Past.Spliced(m.number.Term) || o.log.Past.HasHoleAfter(m.number)
}

// cancelPassed is for a destination with a new last. If the log has lost that, it may be a later letter of anybody's.
func (q *queue) cancelPassed(now time.Duration) {
	o, last := q.o, q.to.last.Mark
	if !o.log.Past.Unseen(last) {
		return
	}
	for _, m := range o.unsettled {
		if m.to == q.to && m.pending() && (m.isAside() || m.place() != m.number) && m.place().Less(last) && !o.log.Fresh(m.place()) {
			o.lapse(now, m)
			q.shunt(m.lapse.Key)
		}
	}
}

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

// A lineup has the letters in the order in which they were accepted, whatever their numbers are now.
type lineup struct {
	component
	unsettled []*message             // by place; some may have been settled since
	places    map[*message]mark.Mark // of those that have had another number
}

func (m *message) place() mark.Mark {
	if q := m.to.queue; q != nil {
		return q.o.lineup.placeOf(m)
	}
	return m.number
}

// placeOf also takes a letter that has settled, while that is in [lineup.unsettled].
func (l *lineup) placeOf(m *message) mark.Mark { return cmp.Or(l.places[m], m.number) }

func (l *lineup) search(letters []*message, place mark.Mark) (int, bool) {
	return slices.BinarySearchFunc(letters, place, func(m *message, place mark.Mark) int { return l.placeOf(m).Compare(place) })
}

// add adds a letter to the unsettled ones, unless it has its place among them.
func (l *lineup) add(m *message) {
	i, found := len(l.unsettled), false
	if i > 0 && !l.placeOf(l.unsettled[i-1]).Less(l.placeOf(m)) {
		i, found = l.search(l.unsettled, l.placeOf(m))
	}
	if !found || l.unsettled[i] != m {
		l.unsettled = slices.Insert(l.unsettled, i, m)
	}
}

// leaveSiding puts a letter in line.
func (l *lineup) leaveSiding(now time.Duration, m *message, body []byte) {
	presumed, was := m.presumed, m.number
	l.places[m] = m.place()
	l.o.dequeue(now, m)
	m.number, m.size, m.presumed = none, len(body)+len(m.trailer), presumed
	l.o.number(now, m, body, nil)
	l.o.repeatPurge(now, was, body)
}

// leaveToLapse comes just before a lapse. The destination then refuses the letter by its key, which no loss here undoes.
func (l *lineup) leaveToLapse(now time.Duration, m *message) {
	if m.isAside() && l.log.Room(maillog.Small, len(m.trailer)) {
		m.bodiless = true // for its record
		l.leaveSiding(now, m, nil)
		m.bodiless = false
		l.log.Join()
	}
}

// leaveToCancel is like leaveToLapse. The body stays, as the lapse comes later.
func (l *lineup) leaveToCancel(now time.Duration, m *message) {
	if !m.isAside() || !l.log.Room(maillog.Ordinary, m.cost) {
		return
	}
	if body := l.o.body(m); len(body)+len(m.trailer) == m.size {
		l.leaveSiding(now, m, body)
		l.log.Join()
	}
}

func (l *lineup) placeInDoubt(m *message) bool {
	return l.log.Past.Spliced(m.number.Term) || l.log.Past.HasHoleAfter(m.number)
}

// cancelPassed is for a destination with a new last. If the log has lost that, it may be a later letter of anybody's.
func (q *queue) cancelPassed(now time.Duration) {
	o, last := q.o, q.to.last.Mark
	if o.roles.hearReached(q.to); !o.log.Past.Unseen(last) {
		return
	}
	o.roles.hearLost(q.to)
	for _, m := range o.lineup.unsettled {
		if (m.to == q.to || o.roles.mayMoveTo(q.to, m)) && m.pending() && (m.isAside() || m.place() != m.number) && m.place().Less(last) && !o.log.Fresh(m.place()) {
			o.timetable.lapse(now, m)
			q.shunt(m.lapse.Key)
		}
	}
}

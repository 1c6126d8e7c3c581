package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/wire"
)

// Only two friends keep a letter. If both are away after a lost disk, a half-open outbox would let new mail pass it for good.
// So the other friends get a note of a letter that waits, which then holds that mail up as the letter itself would.
// Most letters have arrived before their note is due, and cost nothing. See journal/waiting-letters.md.

// kindWaiting has a letter's number. Its name and its times follow, unless it has ended before its deadline.
const kindWaiting = batch.WaitingKind

const (
	// A letter waits this long for its note, and rounds of notes are at least this far apart.
	noteAfter = time.Second
	// When processors are short, every letter takes that long, and a sync at each friend would make them shorter still.
	// So both waits then grow by this many times the slowness.
	notePerSlowness = 5
	// One pending letter is enough to hold up a name, so a round has only the latest few.
	notesForAName = 4
	notesInARound = 64
)

// A herald writes those notes.
type herald struct {
	component
	news    []news // in the order in which it came
	hurried bool
	restsTo time.Duration
}

// news is that a letter is pending, or that it has ended since its note.
type news struct {
	of    *message
	since time.Duration
	ended bool
}

func (n news) stale() bool { return !n.ended && !n.of.pending() }

func (h *herald) add(n news) {
	if n.of.role == "" && h.log.Copier.HasOnlookers() { // no half-open outbox waits for a letter to a role
		h.news = append(h.news, n)
	}
}

// end takes a letter that lapses or settles. Its note would hold up new mail until its deadline, even if it has arrived, since
// its destination may lose the last that shows that.
func (h *herald) end(now time.Duration, m *message) {
	if m.heralded && h.log.Clock(now) < m.due {
		h.add(news{of: m, since: now, ended: true})
	}
	m.heralded = false
}

// enter takes a letter that has joined its queue. Mail that piles up for a name that has not answered is noted at once.
func (h *herald) enter(now time.Duration, m *message) {
	h.add(news{of: m, since: now})
	h.hurried = h.hurried || m.before != nil && m.to.queue.cleared.None() && h.log.Fresh(m.number)
}

// advance returns when it is next needed.
func (h *herald) advance(now time.Duration) (next time.Duration) {
	for len(h.news) > 0 && h.news[0].stale() {
		h.news[0], h.news = news{}, h.news[1:]
	}
	if len(h.news) == 0 {
		h.news, h.hurried = nil, false
		return wire.Never
	}
	wait := noteAfter
	if office := h.o.Office; office.Busy(now) {
		wait += notePerSlowness * office.Slowness(now)
	}
	if next = h.restsTo; !h.hurried {
		next = max(next, h.news[0].since+wait)
	}
	if now < next {
		return next
	}
	var rest []news
	if h.log.Room(maillog.Ordinary, 0) {
		var notes [][]byte
		notes, rest = h.round()
		h.log.AppendForAll(now, notes)
	}
	if h.news, h.hurried, h.restsTo = rest, false, now+wait; len(rest) > 0 {
		return h.restsTo
	}
	return wire.Never
}

// round also returns the ends that must wait for the next.
func (h *herald) round() (notes [][]byte, rest []news) {
	noted := map[identity.Name]int{}
	for i, n := range slices.Backward(h.news) {
		switch m := n.of; {
		case len(notes) == notesInARound:
			return notes, slices.DeleteFunc(h.news[:i+1], func(n news) bool { return !n.ended })
		case n.ended:
			notes = append(notes, encodeNote(kindWaiting, m.number))
		case m.pending() && noted[m.to.name] < notesForAName && h.log.Copier.Overlooked(m.home):
			noted[m.to.name]++
			note := wire.AppendMoment(wire.AppendBytes(encodeNote(kindWaiting, m.number), m.to.name), m.accepted)
			m.heralded, notes = true, append(notes, wire.AppendMillis(note, m.storedDeadline()))
		}
	}
	return notes, nil
}

// replay takes a note of an earlier boot, which friends still have.
func (h *herald) replay(record maillog.Record) {
	r := wire.NewReader(record.Data[1:])
	_, number := readNote(r, record.Mark)
	if m := h.o.loader.replayed(number); m.unsettled != nil {
		m.heralded = r.Len() > 0
	}
}

// trimmed takes a note that friends are about to drop. A copy in the trim would reach only two of them.
func (h *herald) trimmed(record maillog.Record) {
	_, number := readNote(wire.NewReader(record.Data[1:]), record.Mark)
	if m := h.o.catalog.byNumber[number]; m != nil && m.pending() {
		h.add(news{of: m})
	}
}

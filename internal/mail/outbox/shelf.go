package outbox

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// An unconfirmed letter that there is no room for is shelved: only its row in the ledger is left. Its cancel goes again once
// its name is back. Until then these stand in for its verdict, and say what an answer can prove.
const (
	shelvedInEra  = abandoned - 4 + iota // it left in the era that its outcome names
	shelvedLeft                          // in an era that is not remembered
	shelvedUnsent                        // by this log
	shelvedUnseen                        // and no other boot can have sent it
)

const (
	mostRecalled = 32
	recallTurn   = 20 * time.Second
)

func shelved(v letter.Verdict) bool { return shelvedInEra <= v && v < abandoned }

// plain is a verdict as all but the shelf see it.
func plain(v letter.Verdict) letter.Verdict {
	if shelved(v) {
		return abandoned
	}
	return withoutCause(v)
}

// leftIn is the era that goes with shelvedInEra, and otherwise 0.
func (m *message) leftIn() mark.Term {
	switch {
	case m.verdict != shelvedInEra:
		return 0
	case m.unsettled != nil:
		return m.era
	}
	return m.final.era
}

func appendLeftIn(b []byte, v letter.Verdict, era mark.Term) []byte {
	if v != shelvedInEra {
		return b
	}
	return era.Append(b)
}

func readLeftIn(r *wire.Reader, v letter.Verdict) mark.Term {
	if v != shelvedInEra {
		return 0
	}
	return mark.ReadTerm(r)
}

// A shelf asks about those letters, a few at a time. It is a [post.Roster] of their names.
type shelf struct {
	o *Outbox
	roster[*destination]
	lowest   map[*destination]mark.Mark // from this number on, a name must keep its verdicts for shelved letters
	recalled []recall
	due      bool      // there may be more to recall
	after    mark.Mark // the key of the last
}

// shelving is a name's part of the shelf.
type shelving struct {
	letters       int32
	listed, heard bool
}

// A recall waits in its name's queue as a cancel does, and has no record.
type recall struct {
	*message
	until time.Duration
}

// verdictFor is abandoned if an answer could not be judged without more than a row has.
func (s *shelf) verdictFor(now time.Duration, m *message) letter.Verdict {
	switch o := s.o; {
	case m.shared != 0 || m.role == m.to.name || !m.receipt.None() || m.standing != inPlace || o.Origins[m.tag] != nil || m.fingerprint != nil || o.carrier.Stage(m) == Carried:
		return abandoned
	case m.tag.Keyed() && o.catalog.mayLackKeys() || m.left && !o.doubts.orphan(now, m).Since.None():
		return shelvedLeft
	case m.left:
		return shelvedInEra
	case o.doubts.passedUnsent(m):
		return shelvedUnseen
	}
	return shelvedUnsent
}

// holds is false for a letter that a lost disk may have known more about.
func (s *shelf) holds(row int) bool {
	f, past := &s.o.ledger.finals, s.o.log.Past
	return row >= 0 && shelved(f.Shared(row).verdict) && f.number(row).Term >= past.Blind() && !past.Spliced(f.number(row).Term)
}

// count is for a row that comes or goes.
func (s *shelf) count(now time.Duration, row int, by int32) {
	if !s.holds(row) {
		return
	}
	d, number := s.o.ledger.to(row), s.o.ledger.finals.number(row)
	if d.shelf.letters += by; by < 0 {
		s.withdraw(number)
	} else if s.o.ledger.finals.Shared(row).verdict != shelvedUnseen {
		s.lowest[d] = mark.Min(cmp.Or(s.lowest[d], number), number)
	}
	switch {
	case d.shelf.letters == 0:
		delete(s.lowest, d)
		if d.shelf = (shelving{}); s.byID[d.name.ID()] == d && s.drop(d.name.ID()) {
			s.o.Office.Unwatch(s)
		}
	case d.shelf.letters == by && s.add(d.name.ID(), d):
		s.o.Office.Watch(now, s)
	}
	s.due = s.due || d.shelf.listed || d.shelf.heard
}

// holdBack lowers a name's oldest, which may be none. A crowded name must be able to forget.
func (s *shelf) holdBack(d *destination, oldest mark.Mark) mark.Mark {
	if lowest, some := s.lowest[d]; some && !d.crowded {
		return mark.Min(cmp.Or(oldest, lowest), lowest)
	}
	return oldest
}

func (s *shelf) SetListed(_ time.Duration, id wire.ID, listed bool) {
	if d := s.byID[id]; d != nil && d.shelf.listed != listed {
		if d.shelf.listed = listed; listed {
			s.due = true
			s.o.Wake()
		}
	}
}

func (s *shelf) heard(d *destination) {
	if d.shelf.letters > 0 && !d.shelf.heard {
		d.shelf.heard, s.due = true, true
	}
}

// advance ends the turns of names that have gone again, or that keep others waiting.
func (s *shelf) advance(now time.Duration) (next time.Duration) {
	for _, r := range slices.Clone(s.recalled) {
		if d := r.to; now >= r.until && (s.due || !d.shelf.listed && d.queue.path.Silent()) {
			d.shelf.heard = d.shelf.heard && !d.queue.path.Silent()
			s.withdraw(r.number)
		}
	}
	if s.due && len(s.recalled) <= mostRecalled/2 {
		s.recallMore(now)
	}
	next = wire.Never
	for i := range s.recalled {
		r := &s.recalled[i]
		if now >= r.until {
			r.until = now + recallTurn
		}
		next = min(next, r.until)
	}
	return next
}

func (s *shelf) recallMore(now time.Duration) {
	l := &s.o.ledger
	rows, from := l.finals.Len(), l.finals.After(s.after)
	for n := 0; n < rows && len(s.recalled) < mostRecalled; n++ {
		i := (from + n) % rows
		if d := l.to(i); (d.shelf.listed || d.shelf.heard) && s.holds(i) && s.find(l.finals.number(i)) < 0 {
			m := &message{number: l.finals.number(i), tag: l.tag(i), to: d, lapse: &event{}, unsettled: &unsettled{}}
			s.recalled, s.after = append(s.recalled, recall{m, now + recallTurn}), l.finals.Key(i)
			s.o.askAside(now, m)
		}
	}
	s.due = len(s.recalled) == mostRecalled
}

func (s *shelf) find(number mark.Mark) int {
	return slices.IndexFunc(s.recalled, func(r recall) bool { return r.number == number })
}

func (s *shelf) withdraw(number mark.Mark) {
	if i := s.find(number); i >= 0 {
		s.o.stopAsking(s.recalled[i].message)
		s.recalled = slices.Delete(s.recalled, i, i+1)
	}
}

// hear takes a report that may be on a shelved letter. If no answer can settle that, it stays unconfirmed.
func (s *shelf) hear(now time.Duration, d *destination, report letter.Report, a *letter.Answer) {
	o := s.o
	row := o.ledger.finals.of(report.Number)
	if !s.holds(row) || o.ledger.to(row) != d || a.Era != d.era {
		return
	}
	was, verdict := *o.ledger.finals.Shared(row), abandoned
	left := was.verdict <= shelvedLeft // with no era, a refusal counts only in the first of all
	switch v := report.Verdict; {
	case v == letter.OtherEra && s.find(report.Number) >= 0:
		o.ask(now, s.recalled[s.find(report.Number)].message)
		return
	case v == letter.Taken:
		verdict = v
	case v == letter.Refused && (!left || a.Era == was.era), v == letter.Forgotten && was.verdict == shelvedUnseen,
		v == letter.Stopped && report.Alone && !left:
		verdict = letter.Refused
	case v != letter.Refused && v != letter.Forgotten && v != letter.Unknown: // a sweep asks again
		return
	}
	if verdict != abandoned && !o.log.Copier.CanName() { // a row has no place for the note of a verdict, so a sweep asks again
		return
	}
	if s.settle(now, row, verdict); a.Crowded && len(s.recalled) == mostRecalled/2 { // the cancels name no oldest
		o.tellSettled(now, d)
	}
}

// settle takes a letter off the shelf.
func (s *shelf) settle(now time.Duration, row int, verdict letter.Verdict) *message {
	o := s.o
	m := o.ledger.letter(row)
	s.count(now, row, -1)
	m.verdict = abandoned
	if o.ledger.putFinal(row, m); verdict != abandoned { // that row stays, and the new one hides it
		m.verdict, m.filed, m.unsettled = verdict, false, &unsettled{}
		o.catalog.add(m)
		o.settlement.writeFinal(now, m, named)
	}
	return m
}

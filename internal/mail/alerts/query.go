package alerts

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/outbox"
)

// After a catch-up, an alert cannot say by itself that its unsent names never had it. A cancelled letter would settle that,
// but its refusal would also hold for every later list with the key. So once the alert has ended, each such name is asked
// for a bar, and then expires with no letter. A name on 891f273 hears only a query, and says that it has no verdict.

// advanceQueries is for an alert that has ended with unsent names.
func (s *Sender) advanceQueries(now time.Duration, a *alert) {
	if s.knowsUnsent(a) {
		return
	}
	if a.lastEnd = mark.Max(a.lastEnd, a.ended); a.lastEnd.Term < s.log.Term() { // a lost branch may have had higher numbers
		a.lastEnd = s.noteAlert(now, a, kindAlertEnded, nil).Mark
	}
	if s.askItself(now, a); !a.queried {
		s.queryUnsent(now, a)
	}
}

func (s *Sender) queryUnsent(now time.Duration, a *alert) {
	a.queried = true
	for _, r := range a.recipients {
		if r.unsent() && r.name != s.name {
			r.query = &outbox.Query{To: r.name, Number: a.lastEnd, Tag: s.door.Tag(a.offer(r.name)), Owed: r.owed(), Accepted: a.accepted}
			r.query.Heard = func(now time.Duration, barred bool) { s.hearQuery(now, r, barred) }
			s.door.Ask(now, r.query)
		}
	}
}

func (r *recipient) endQuery() {
	if r.query != nil {
		r.query.Withdraw()
		r.query = nil
	}
}

func (s *Sender) hearQuery(now time.Duration, r *recipient, barred bool) {
	if barred {
		r.endQuery()
		r.of.lacking = append(r.of.lacking, r)
	} else {
		s.askByLetter(now, r)
	}
}

// askByLetter is for a name that a query does not settle. If the letter cannot be written now, it is queried again.
func (s *Sender) askByLetter(now time.Duration, r *recipient) {
	if s.admitRecipient(now, r) == nil {
		_ = s.sendAlertsTo(now, r.name, false, r)
	}
}

// askItself is for the node's own name, which has no queue.
func (s *Sender) askItself(now time.Duration, a *alert) {
	owed := s.owed[s.name]
	if i := slices.IndexFunc(owed, func(r *recipient) bool { return r.of == a }); i >= 0 {
		s.askByLetter(now, owed[i])
	}
}

// expireLacking is closeAlert for the names that have answered. It writes a note only once the last can be shown.
func (s *Sender) expireLacking(now time.Duration, a *alert) {
	if !a.closed.None() && !s.log.Reached(maillog.Confirmed, a.closed) {
		return
	}
	for _, r := range a.recipients {
		r.shown = r.verdict != 0
	}
	var places []byte
	for _, r := range a.lacking {
		if r.unsent() {
			r.verdict, places = letter.Refused, binary.AppendUvarint(places, uint64(r.index))
			s.paid(r)
		}
	}
	if a.lacking = nil; places != nil {
		a.closed = s.noteAlert(now, a, kindAlertExpired, places).Mark
	}
}

package alerts

import (
	"encoding/binary"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/outbox"
)

// askIfUp has a name's letter written once it has given any answer.
func (s *Sender) askIfUp(now time.Duration, r recipient) {
	s.query(now, r, r.of.number, nil, func(time.Duration, bool) { r.of.answered = append(r.of.answered, r) })
}

func (s *Sender) query(now time.Duration, r recipient, number mark.Mark, bar *mail.Offer, heard func(time.Duration, bool)) {
	query := &outbox.Query{To: identity.Name(strings.Clone(string(r.name()))), Number: number, Offer: bar, Owed: r.owed(), Accepted: r.of.accepted, Heard: heard}
	s.takeSlot(now, r, query)
	s.door.Ask(now, query)
}

// After a catch-up, an alert cannot say by itself that its unsent names never had it. A cancelled letter would settle that,
// but its refusal would also hold for every later list with the key. So once the alert has ended, each such name is asked
// for a bar, and then expires with no letter. A name on v0.4 hears only a query, and says that it has no verdict.

func (s *Sender) askForBar(now time.Duration, r recipient) {
	a := r.of
	if a.lastEnd = mark.Max(a.lastEnd, a.ended); a.lastEnd.Term < s.log.Term() { // a lost branch may have had higher numbers
		a.lastEnd = s.noteAlert(now, a, kindAlertEnded, nil).Mark
	}
	s.query(now, r, a.lastEnd, a.offer(r.name()), func(now time.Duration, given bool) {
		if given {
			r.set(barred, true)
			a.hasBars = true
			s.freeSlot(r)
		} else {
			s.askByLetter(now, r)
		}
	})
}

// askByLetter is for a name that no query settles. It waits for any other alert that will write the letter, and for room.
func (s *Sender) askByLetter(now time.Duration, r recipient) {
	if r.of.ended.None() || s.wanted(r) == 0 {
		_ = s.writeTo(now, r.name(), r.of.hurried(), false, r.of)
	}
}

// serveItself is for the node's own name, which cannot be queried. It reports whether that still waits.
func (s *Sender) serveItself(now time.Duration, a *alert) bool {
	if a.own.entry == nil || !a.own.unsent() || s.writesUnasked(a) || !a.ended.None() && s.knowsUnsent(a) {
		return false
	}
	if !a.ended.None() || s.mayGoOn(now, a) {
		s.askByLetter(now, a.own)
	}
	return a.own.unsent()
}

// waitedForPast reports whether an alert began while the node was half open, and has ended, and the node is now whole with
// all that it wrote since. Its own name had to wait meanwhile, so the log stands in for that name's bar.
func (s *Sender) waitedForPast(a *alert) bool {
	era := s.log.Past.HalfEra(a.number.Term)
	return !a.ended.None() && era != 0 && (era == s.log.Past.Vouches() || s.log.Era() < era)
}

// expireBarred is closeAlert for the names that have given bars. It writes a note only once the last can be shown.
func (s *Sender) expireBarred(now time.Duration, a *alert) {
	if !a.closed.None() && !s.log.Reached(maillog.Kept, a.closed) {
		return
	}
	var places []byte
	for r := range a.recipients {
		if r.set(shown, r.verdict != 0); r.unsent() && r.is(barred) {
			r.verdict, places = letter.Refused, binary.AppendUvarint(places, uint64(r.index))
			s.paid(r)
		}
	}
	if a.hasBars = false; places != nil {
		a.closed = s.noteAlert(now, a, kindAlertExpired, places).Mark
	}
}

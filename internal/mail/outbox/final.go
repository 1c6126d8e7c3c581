package outbox

import (
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// An outcome is shown only once a friend has it, or one lost disk would take a final state back. Until then its letter is
// pending, and unconfirmed from its deadline on.
//
// Two kinds need only the node's own disk if no friend can write. A letter to the node itself has no record but its outcome, so it
// can never be pending. And an abandoned letter stays unconfirmed, which is not final.

func (s *settlement) mayShow(to *destination, verdict letter.Verdict, key mark.Mark) bool {
	if to.name == s.o.name || plain(verdict) == abandoned {
		return s.log.Reached(maillog.Confirmed, key)
	}
	return s.log.Reached(maillog.Kept, key) && !s.o.withholding.covers(key)
}

// shown reports whether a letter has an outcome that clients may see.
func (s *settlement) shown(m *message) bool {
	return m.hasOutcome() && s.mayShow(m.to, m.verdict, m.final.Key)
}

// Unshown reports whether a letter has an outcome that clients may not see yet.
func (o *Outbox) Unshown(id string) bool {
	if len(o.settlement.settling) == 0 {
		return false
	}
	m, _ := o.catalog.find(id)
	return m != nil && m.final != nil && !m.recalled && !o.settlement.shown(m)
}

// rowShown is shown for a row of the ledger.
func (s *settlement) rowShown(i int) bool {
	return s.mayShow(s.o.ledger.to(i), s.o.ledger.finals.Shared(i).verdict, s.o.ledger.finals.Key(i))
}

// deferVerdict reports whether a verdict is left with the destination while no friend can store anything. Written down, it could
// not be shown either, and it would hold up the list of outcomes. The destination keeps all later verdicts meanwhile, and that
// must not hold up mail.
func (s *settlement) deferVerdict(m *message, report letter.Report) bool {
	final := report.Verdict == letter.Taken || report.Verdict == letter.Refused || report.Verdict == letter.Stopped && report.Alone
	return final && s.log.Copier.Stranded() && !m.to.queue.holdsUpMail(m)
}

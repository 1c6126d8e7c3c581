package inbox

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// Where friends can keep nothing of a letter, its sender keeps a receipt, and shows that whenever it names the letter.
//
// A receipt for an entry has the entry's key. If the disk is lost, the letter is taken again with that as its alias, so
// no cursor gets it twice. A blank receipt says only that the letter may be taken with no friend knowing. It stands in
// for the friend's mark: if the disk is lost before friends have all, the letter is unknown.
//
// Friends that cannot write would forget the term in which a letter was taken again. So its sender must first store a renewed
// receipt in place of the entry's. In any other term, that makes the letter unknown.

// A receipt is a genuine one, or none.
type receipt struct {
	mark.Mark
	blank, renewed bool
}

func (in *Inbox) blankReceipt(m mark.Mark) mark.Ticket {
	return mark.Ticket{Mark: m, MAC: uint32(in.log.MAC('b', m.Append(nil, none)))}
}

// receiptFor gives none for an entry that has had another key, as a cursor may have passed either.
func (in *Inbox) receiptFor(v *verdict) mark.Ticket {
	if !v.Alias.None() {
		return mark.Ticket{}
	}
	return in.log.Ticket(maillog.MarkOf(v.Key))
}

func (in *Inbox) renewedReceipt(entry mark.Mark) mark.Ticket {
	entry.Place += letter.RenewedPlace
	return mark.Ticket{Mark: entry, MAC: uint32(in.log.MAC('R', in.log.Term().Append(entry.Append(nil, none))))}
}

func (in *Inbox) readReceipt(t mark.Ticket) receipt {
	switch {
	case t.None():
	case letter.Renewed(t):
		entry := t.Mark
		entry.Place -= letter.RenewedPlace
		return receipt{Mark: entry, blank: t != in.renewedReceipt(entry), renewed: true}
	case t == in.log.Ticket(t.Mark):
		return receipt{Mark: t.Mark}
	case t != in.blankReceipt(t.Mark):
	case in.log.Past.Blind() <= t.Term && in.log.Past.HasAllUpTo(t.Mark) && !in.log.Past.Unseen(t.Mark):
		return receipt{Mark: in.log.LastDurable(), blank: true} // friends had all before the disk was lost, so it is as good as a new one
	default:
		return receipt{Mark: t.Mark, blank: true}
	}
	return receipt{}
}

// proofForThisTerm is for a last that only a receipt stands in for. It exposes an old disk. But a catch-up is bound to miss
// such a verdict, and need not be made again when that comes out.
func (in *Inbox) proofForThisTerm(proof uint32) uint32 {
	return uint32(in.log.MAC('w', in.log.Term().Append(binary.BigEndian.AppendUint32(nil, proof))))
}

// old reports whether a catch-up has come since a receipt was given.
func (in *Inbox) old(r receipt) bool { return r.renewed || !r.None() && r.Term < in.log.Term() }

// mayHaveTaken reports whether an orphan may have been taken with only its lost receipt to show for it. It must then be
// older than a blind catch-up in this era, and no earlier letter of its sender can have come since.
func (in *Inbox) mayHaveTaken(now time.Duration, s *source, orphan letter.Orphan) bool {
	blind, last := in.log.Past.Blind(), s.last
	if orphan.Since.None() || blind == in.log.Era() || orphan.Age != 0 && orphan.Age < in.log.Age(now) {
		return false
	}
	return last == nil || last.Key.Term < blind || !last.Alias.None() || !last.number.Less(orphan.Since)
}

// lostReceipt stands for the one that such an orphan may have had.
func (in *Inbox) lostReceipt() receipt {
	return receipt{Mark: mark.Mark{Term: in.log.Past.Blind() - 1, Boot: 1}, blank: true}
}

// judgeLost is for a letter with an old receipt and no verdict. It answers as judge does.
func (in *Inbox) judgeLost(s *source, q question) (report letter.Report, undecided bool) {
	report.Number = q.number
	switch r := q.receipt; {
	case r.blank || !in.log.Guard.JustBefore(r.Mark):
		report.Verdict = letter.Unknown
	case in.acked[others].Passed(in.log, &feed.Item{Key: in.log.LastDurable().Next(), Alias: r.Mark}):
		report.Verdict = letter.Taken
	case q.cancel || !s.lastNumber().Less(q.number) || in.mayBeTakenTwice(q):
		report.Verdict = letter.Unknown
	case q.era != in.log.Era():
		report.Verdict, report.Asked, report.Receipt = letter.OtherEra, q.era, in.log.Ticket(r.Mark)
	case !r.renewed && in.log.Era() <= r.Term && in.log.Copier.Stranded(): // the sender has noted no new era
		report.Verdict, report.Asked, report.Receipt = letter.OtherEra, q.era, in.renewedReceipt(r.Mark)
	default:
		undecided = true
	}
	return report, undecided
}

// mayBeTakenTwice reports whether a letter was taken again in a term that is lost. A cursor that had it there would not
// know it by its receipt.
func (in *Inbox) mayBeTakenTwice(q question) bool {
	return q.era > q.receipt.Term && q.era != in.log.Era()
}

// noteWitness is for a letter whose sender has shown a receipt.
func (in *Inbox) noteWitness(s *source, q question) {
	if taken, _ := in.lookUp(s, q.number, q.tag); taken != nil {
		taken.witnessed = true
	}
}

// passWitnessed lets verdicts become Safe while no friend can write, up to the first entry whose sender has no receipt.
func (in *Inbox) passWitnessed(now time.Duration) {
	for len(in.unsafe) > 0 && in.log.Reached(maillog.Safe, in.unsafe[0].Key) {
		in.unsafe[0], in.unsafe = nil, in.unsafe[1:]
	}
	waits := func(v *verdict) bool { return v.unread && !v.witnessed && v.Alias.None() }
	before := in.stranded
	if in.stranded = in.log.Copier.Stranded(); !in.stranded || len(in.unsafe) == 0 {
		return
	}
	if first := slices.IndexFunc(in.unsafe, waits); first < 0 {
		in.log.Witnessed(now, none)
	} else if first > 0 {
		in.log.Witnessed(now, in.unsafe[first].Key)
	}
	for i := 0; !before && i < len(in.unsafe); i++ {
		if waits(in.unsafe[i]) { // the answer brings a blank receipt
			in.announce(now, in.unsafe[i])
		}
	}
}

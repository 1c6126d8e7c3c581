package outbox

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A friend that holds a letter may have room only for the mark of its outcome. One lost disk would then take back a final state,
// so that mark names the letter and its verdict.
//
// A mark can name only so many. A further verdict is first written as a note, and its letter gets an outcome once a friend has
// a copy of that note, or a mark can name it. Meanwhile the letter is sent no more, but clients see no change. It is not among
// the outcomes, which are listed in order, so it holds up none of those.

// An insurance is what keeps a final state through a lost disk, if its outcome gets no copy.
type insurance byte

const (
	named     insurance = iota // in the marks
	notNeeded                  // a friend has the note of its verdict, or none has its letter, or it is not final
)

// settle takes a letter out of its queue for good.
func (o *Outbox) settle(now time.Duration, m *message, verdict letter.Verdict) {
	o.finish(now, m, verdict)
	o.insure(now, m)
}

// insure writes the outcome of a letter that is finished, or else a note of its verdict.
func (o *Outbox) insure(now time.Duration, m *message) {
	switch {
	case plain(m.verdict) == abandoned || !o.mayBeAtAFriend(m):
		o.conclude(now, m, notNeeded)
	case len(o.noted) == 0 && o.log.Copier.CanName():
		o.conclude(now, m, named)
	default:
		m.noted = m.verdict
		m.notedIn = o.appendEnd(now, m, m.appendVerdict(encodeNote(kindVerdict, m.number))).Home
		o.awaitCopy(m)
	}
}

func (o *Outbox) mayBeAtAFriend(m *message) bool {
	return m.home.Batch != nil && o.log.Copier.MayHold(m.home.Batch) != 0
}

func (o *Outbox) finish(now time.Duration, m *message, verdict letter.Verdict) {
	if m.lapse == nil && verdict != letter.Taken {
		o.Counts.Failed, o.Counts.FailedTo = o.Counts.Failed+1, cmp.Or(m.role, m.to.name)
	}
	// A replayed letter that is unknown may have been abandoned, and the track that said so may not have been stored.
	if verdict == letter.Taken || m.left && (plain(verdict) == abandoned || verdict == letter.Unknown && o.history.replayed(m)) {
		m.to.track.mayHaveArrived(m.number)
	}
	o.dropBody(m)
	o.unlink(now, m)
	m.verdict = verdict
}

// awaitCopy lets the note of a verdict stand in for the outcome. The letter's record stays live, but not its body.
func (o *Outbox) awaitCopy(m *message) {
	if m.lapse == nil {
		o.live, m.cost = o.live-m.stored(), m.cost-m.stored()
	}
	m.final, o.noted = &event{Item: feed.Item{Key: m.notedIn.Batch.EndKey()}}, append(o.noted, m)
}

// isNoted reports whether a letter's verdict has a note, and no outcome yet.
func (m *message) isNoted() bool { return m.unsettled != nil && m.noted != 0 }

// hasOutcome reports whether a letter has a row in the ledger, or has had one.
func (m *message) hasOutcome() bool { return m.final != nil && !m.isNoted() }

// mayHaveLostOutcome reports whether a noted letter may have had an outcome before a catch-up.
func (o *Outbox) mayHaveLostOutcome(m *message) bool { return m.final.Key.Term < o.log.Term() }

// conclude writes the outcome of a letter that has left its queue.
func (o *Outbox) conclude(now time.Duration, m *message, by insurance) {
	m.noted, m.notedIn, o.live = 0, maillog.Home{}, o.live-m.cost
	o.writeFinal(now, m, by)
}

// concludeNoted goes in order, so outcomes are listed in that of their verdicts.
func (o *Outbox) concludeNoted(now time.Duration) {
	for ; len(o.noted) > 0; o.noted[0], o.noted = nil, o.noted[1:] {
		switch m := o.noted[0]; {
		case !m.isNoted():
		case !o.log.Room(maillog.Last, 0):
			return
		case o.log.Copier.Copied(m.notedIn):
			m.recalled = o.mayHaveLostOutcome(m)
			o.conclude(now, m, notNeeded)
		case !o.mayHaveLostOutcome(m) && o.log.Copier.CanName():
			o.conclude(now, m, named)
		default:
			return
		}
	}
}

// restoreNoted is for a letter that was replayed with a verdict.
func (o *Outbox) restoreNoted(now time.Duration, m *message) {
	o.finish(now, m, m.noted)
	if o.awaitCopy(m); m.bodiless && m.lapse == nil && m.cancelledBy.None() {
		o.lapse(now, m)
	}
}

// recallDeliveries settles the letters that a mark names again as the outbox opens, and those whose blanked record has their outcome.
func (o *Outbox) recallDeliveries(now time.Duration, all []*message) {
	recall := func(m *message, verdict letter.Verdict, by insurance) {
		switch {
		case m.isNoted():
			m.verdict = verdict
		case m.Unsettled() && !(m.stopped && verdict == letter.Taken):
			o.finish(now, m, verdict)
		default:
			return
		}
		if o.conclude(now, m, by); m.lapse == nil { // one that has lapsed is in the other heap
			o.deadlines.Set(m, wire.Never) // or it could be listed as unconfirmed
		}
		m.recalled = true
	}
	for _, m := range all {
		if !m.forgotten && !m.hasOutcome() && m.purgedAs != 0 {
			recall(m, m.purgedAs, notNeeded)
		}
	}
	for _, s := range o.log.Copier.Settled() {
		if m, row := o.byNumber[s.Number], o.ledger.finals.of(s.Number); m != nil {
			recall(m, letter.Verdict(s.Verdict), named)
		} else if row >= 0 && plain(o.ledger.finals.Shared(row).verdict) == abandoned {
			o.shelf.settle(now, row, letter.Verdict(s.Verdict)).recalled = true
		}
	}
	for _, m := range o.settling { // no friend may have had their marks yet
		if o.unkeptNamed[m.number] {
			o.nameInMarks(m)
		}
	}
	o.unkeptNamed = nil
	o.log.Copier.WatchOutcomes(func(number mark.Mark) bool {
		f := &o.ledger.finals
		// A forgotten outcome came before the first that is left, and batches are copied in order.
		return f.Len() == 0 || o.log.Copier.Copied(f.Shared(max(0, f.of(number))).home)
	})
}

func (o *Outbox) nameInMarks(m *message) {
	if plain(m.verdict) != abandoned && m.to.name != o.name { // an earlier release did not say which outcomes need that
		o.log.Copier.NoteSettled(m.number, byte(m.verdict))
	}
}

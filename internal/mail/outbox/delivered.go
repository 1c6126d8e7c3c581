package outbox

import (
	"cmp"
	"maps"
	"slices"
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

// settlement takes a letter from its verdict to an outcome that can be shown.
type settlement struct {
	component
	noted    []*message // their verdicts wait for a copy
	settling []*message // their outcomes cannot be shown yet, or follow one that cannot

	unkeptNamed map[mark.Mark]bool // until the outbox is open: the letters that marks must name, of those whose outcomes are not Kept
}

// settle takes a letter out of its queue for good.
func (s *settlement) settle(now time.Duration, m *message, verdict letter.Verdict) {
	s.finish(now, m, verdict)
	s.insure(now, m)
}

// insure writes the outcome of a letter that is finished, or else a note of its verdict.
func (s *settlement) insure(now time.Duration, m *message) {
	switch {
	case plain(m.verdict) == abandoned || !s.mayBeAtAFriend(m):
		s.conclude(now, m, notNeeded)
	case len(s.noted) == 0 && s.log.Copier.CanName():
		s.conclude(now, m, named)
	default:
		m.noted = m.verdict
		m.notedIn = s.appendEnd(now, m, m.appendVerdict(encodeNote(kindVerdict, m.number))).Home
		s.awaitCopy(m)
	}
}

func (s *settlement) mayBeAtAFriend(m *message) bool {
	return m.home.Batch != nil && s.log.Copier.MayHold(m.home.Batch) != 0
}

func (s *settlement) finish(now time.Duration, m *message, verdict letter.Verdict) {
	o := s.o
	if m.lapse == nil && verdict != letter.Taken {
		o.countFailure(now, m)
	}
	// A replayed letter that is unknown may have been abandoned, and the track that said so may not have been stored.
	if verdict == letter.Taken || m.left && (plain(verdict) == abandoned || verdict == letter.Unknown && o.history.replayed(m)) {
		m.to.deal()
		m.to.track.mayHaveArrived(m.number)
	}
	o.herald.end(now, m)
	o.dropBody(m)
	o.unlink(now, m)
	m.verdict = verdict
}

// awaitCopy lets the note of a verdict stand in for the outcome. The letter's record stays live, but not its body.
func (s *settlement) awaitCopy(m *message) {
	if m.lapse == nil {
		s.o.live, m.cost = s.o.live-m.stored(), m.cost-m.stored()
	}
	m.final, s.noted = &event{Item: feed.Item{Key: m.notedIn.Batch.EndKey()}}, append(s.noted, m)
}

// isNoted reports whether a letter's verdict has a note, and no outcome yet.
func (m *message) isNoted() bool { return m.unsettled != nil && m.noted != 0 }

// hasOutcome reports whether a letter has a row in the ledger, or has had one.
func (m *message) hasOutcome() bool { return m.final != nil && !m.isNoted() }

// mayHaveLostOutcome reports whether a noted letter may have had an outcome before a catch-up.
func (s *settlement) mayHaveLostOutcome(m *message) bool { return m.final.Key.Term < s.log.Term() }

// conclude writes the outcome of a letter that has left its queue.
func (s *settlement) conclude(now time.Duration, m *message, by insurance) {
	m.noted, m.notedIn, s.o.live = 0, maillog.Home{}, s.o.live-m.cost
	s.writeFinal(now, m, by)
}

// concludeNoted goes in order, so outcomes are listed in that of their verdicts.
func (s *settlement) concludeNoted(now time.Duration) {
	for ; len(s.noted) > 0; s.noted[0], s.noted = nil, s.noted[1:] {
		switch m := s.noted[0]; {
		case !m.isNoted():
		case !s.log.Room(maillog.Last, 0):
			return
		case s.log.Copier.Copied(m.notedIn):
			m.recalled = s.mayHaveLostOutcome(m)
			s.conclude(now, m, notNeeded)
		case !s.mayHaveLostOutcome(m) && s.log.Copier.CanName():
			s.conclude(now, m, named)
		default:
			return
		}
	}
}

// restoreNoted is for a letter that was replayed with a verdict.
func (s *settlement) restoreNoted(now time.Duration, m *message) {
	s.finish(now, m, m.noted)
	if s.awaitCopy(m); m.bodiless && m.lapse == nil && m.cancelledBy.None() {
		s.o.timetable.lapse(now, m)
	}
}

// recallDeliveries settles the letters that a mark names again as the outbox opens, and those whose blanked record has their outcome.
func (s *settlement) recallDeliveries(now time.Duration, all []*message) {
	o := s.o
	recall := func(m *message, verdict letter.Verdict, by insurance) {
		switch {
		case m.isNoted():
			m.verdict = verdict
		case m.Unsettled() && !(m.stopped && verdict == letter.Taken):
			s.finish(now, m, verdict)
		default:
			return
		}
		if s.conclude(now, m, by); m.lapse == nil { // one that has lapsed is in the other heap
			o.timetable.deadlines.Set(m, wire.Never) // or it could be listed as unconfirmed
		}
		m.recalled = true
	}
	for _, m := range all {
		if !m.forgotten && !m.hasOutcome() && m.purgedAs != 0 {
			recall(m, m.purgedAs, notNeeded)
		}
	}
	for _, mention := range s.log.Copier.Settled() {
		if m, row := o.catalog.byNumber[mention.Number], o.ledger.finals.of(mention.Number); m != nil {
			recall(m, letter.Verdict(mention.Verdict), named)
		} else if row >= 0 && plain(o.ledger.finals.Shared(row).verdict) == abandoned {
			o.shelf.settle(now, row, letter.Verdict(mention.Verdict)).recalled = true
		}
	}
	for _, m := range s.settling { // no friend may have had their marks yet
		if s.unkeptNamed[m.number] {
			s.nameInMarks(m)
		}
	}
	s.unkeptNamed = nil
	s.log.Copier.WatchOutcomes(func(number mark.Mark) bool {
		f := &o.ledger.finals
		// A forgotten outcome came before the first that is left, and batches are copied in order.
		return f.Len() == 0 || s.log.Copier.Copied(s.o.ledger.home(max(0, f.of(number))))
	})
}

func (s *settlement) nameInMarks(m *message) {
	if plain(m.verdict) != abandoned && m.to.name != s.o.name { // an earlier release did not say which outcomes need that
		s.log.Copier.NoteSettled(m.number, byte(m.verdict))
	}
}

// outcomeCanWait is true only if a later letter is under way. So a client that waits for each outcome is not slowed.
func (s *settlement) outcomeCanWait(now time.Duration, m *message) bool {
	if m.verdict != letter.Taken || m.unsettled == nil || m.due < s.log.Clock(now)+time.Second || len(s.o.lineup.unsettled) == 0 {
		return false
	}
	newest := s.o.lineup.unsettled[len(s.o.lineup.unsettled)-1]
	return m.number.Less(newest.number) && newest.unsettled != nil && newest.final == nil
}

// appendEnd writes a record that has a letter's verdict.
func (s *settlement) appendEnd(now time.Duration, m *message, data []byte) maillog.Record {
	if s.outcomeCanWait(now, m) {
		return s.log.AppendAtLeisure(now, data, m.home)
	}
	return s.log.AppendEnd(now, data, m.home)
}

// writeFinal gives a letter with no number that of its outcome.
func (s *settlement) writeFinal(now time.Duration, m *message, by insurance) {
	o := s.o
	if by == named {
		s.nameInMarks(m)
	}
	record, d := s.appendEnd(now, m, m.encodeFinal(by)), m.to
	s.log.Ended(s.log.Key(m.number))
	m.number, m.final, m.home, s.settling = cmp.Or(m.number, record.Mark), newEvent(record), record.Home, append(s.settling, m)
	o.tellScribe(now, m)
	if o.ledger.putFinal(-1, m); d.isNew() {
		return
	}
	if d.keeps != nil {
		o.live -= d.keeps.cost
	}
	d.keeps, o.live = m.final, o.live+m.final.cost
}

// confirm files the letters whose outcomes can be shown, and forgets the oldest.
func (s *settlement) confirm(now time.Duration) {
	o := s.o
	if len(s.settling) == 0 {
		return
	}
	for len(s.settling) > 0 && s.shown(s.settling[0]) {
		m := s.settling[0]
		if m.lapse == nil {
			o.timetable.deadlines.Set(m, wire.Never)
		} else {
			o.timetable.overdue.Set(m, wire.Never)
		}
		if m.withheld {
			m.withheld, o.live = false, o.live-m.cost
		}
		m.unsettled, s.settling[0], s.settling = nil, nil, s.settling[1:]
		o.catalog.file(m)
		s.log.Remember(now) // or a restart with no friend in reach could not tell that it may show this
		if o.oldest(m.to); m.tag.Keyed() {
			o.author.Settled(m)
		}
	}
	if waiting := o.timetable.deadlines.Len() + o.timetable.overdue.Len(); len(o.lineup.unsettled) > 2*waiting {
		o.lineup.unsettled = slices.DeleteFunc(o.lineup.unsettled, func(m *message) bool { return m.unsettled == nil })
		maps.DeleteFunc(o.lineup.places, func(m *message, _ mark.Mark) bool { return m.unsettled == nil })
	}
	o.forgetOldest(now)
}

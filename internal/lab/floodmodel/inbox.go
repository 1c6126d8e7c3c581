package floodmodel

// verdicts returns the entries that the destination goes by. While it is half open, it answers nothing about its past.
func (s *state) verdicts() set {
	if s.phase == halfOpen {
		return s.disk.entries & s.takenIn(s.own)
	}
	return s.disk.entries
}

func (s *state) last(sender uint8) maybe { return s.highest(s.verdicts() & s.of(sender)) }

// provedRead returns the entries that no reader will be shown again. An acknowledgement is a position, and so a read mark too.
func (s *state) provedRead() set { return s.disk.acks | s.disk.marked }

// An admission is what a half-open node makes of a claim.
type admission struct {
	granted bool
	early   bool
	needs   maybe
}

// admit decides whether a sender's new mail can be shown with no risk to its order.
func (m *model) admit(s *state, sender uint8, c claim) admission {
	switch last := s.last(sender); {
	case s.phase == whole:
		return admission{granted: true}
	case !c.made:
		return admission{granted: !m.has(needsClaim)}
	case last != none && m.has(earlyStays): // its first entry has decided
		x := &s.letters[last.value()]
		return admission{true, x.early, x.needs}
	case c.last == none || s.provedRead().has(c.last.value()) || s.verdicts().has(c.last.value()) || !m.has(claimIsRead):
		return admission{granted: true}
	}
	// A whole node lists by term, so the present one must be above that of an entry which some reader still lacks.
	ordered := s.upTo(s.now).has(s.letters[c.last.value()].takenIn.value()) || !m.has(raiseForCursor)
	for _, r := range s.readers {
		if r.passed.has(c.last.value()) && ordered && m.has(cursorCovers) {
			return admission{true, true, c.last}
		}
	}
	return admission{}
}

// tellsEra reports whether a question with that claim gets an answer that lets a letter leave.
func (m *model) tellsEra(s *state, sender uint8, c claim) bool {
	return s.phase != closed && (m.admit(s, sender, c).granted || !m.has(silentToOthers))
}

// answer is what the destination now says to the requests about a letter.
func (m *model) answer(s *state, l uint8) (r replies) {
	x, twins := &s.letters[l], s.twins(l)
	inEra := x.sentTo.is(s.era()) || x.sentTo == none && x.cancels.has(s.era())
	if s.phase == closed || s.phase == halfOpen && !inEra || x.sentTo == none && x.cancels == 0 {
		return r
	}
	entries, refused := s.verdicts()&twins, s.disk.refusals&twins != 0
	vouched := x.sentTo != none && s.vouches.has(x.sentTo.value())
	switch {
	case x.released, entries != 0 && refused, entries&s.disk.closed&^s.disk.acks != 0 && m.has(closedIsUnknown):
		r.unknown = true
	case entries != 0:
		r.taken = s.last(x.from)
	case refused && (inEra || vouched):
		r.refused = s.phase == whole // it takes every friend
	case inEra || x.sentTo == none:
	case vouched && m.has(takeBack):
		r.back = true
	default:
		r.unknown = true
	}
	return r
}

func (m *model) inboxSteps() {
	s := m.from
	for l := range s.offered {
		x, twins := &s.letters[l], s.twins(l)
		if (s.verdicts()|s.disk.refusals)&twins != 0 || x.released {
			continue
		}
		if x.cancels.has(s.era()) {
			m.write("refuses letter", l, due, func(*state) records { return records{refusals: only(l)} })
		}
		if a := m.admit(s, x.from, x.claim); a.granted && x.sentTo.is(s.era()) && s.inTurn(l) {
			m.write("takes letter", l, x.where == atHand && x.status == left, func(s *state) records { return m.take(s, l, a) })
		}
	}
	named := s.termsOf(s.readers[0].passed | s.readers[1].passed)
	if known := s.upTo(s.now); s.phase == halfOpen && !known.covers(named) {
		m.step("D", "sees a cursor of a term that it did not know of, and goes on in term", s.now+1, due, func(s *state) {
			era := s.era()
			s.begin(known|named, slow, true).era = era
			s.storeTerm()
		})
	}
}

// inTurn stands for the rule that a letter is taken only if it names the last as its previous.
func (s *state) inTurn(l uint8) bool {
	x := &s.letters[l]
	if s.imaged == onImage && s.lostBranch&s.of(x.from) != 0 { // package mailmodel has what a fork does to one sender
		return false
	}
	last := s.last(x.from)
	return s.verdicts().covers(x.after) && (last == none || last.value() < x.offered && s.number(last.value()) < s.number(l))
}

func (m *model) take(s *state, l uint8, a admission) records {
	x := &s.letters[l]
	m.breaks(takenTwice, x.takenIn != none)
	x.entry = entry{some(s.now), 0, a.early, a.needs}
	for range (s.takenIn(only(s.now)) &^ only(l)).each() {
		x.order++
	}
	if s.phase == whole || !m.has(closeAbandoned) {
		return records{entries: only(l)}
	}
	closing := x.claim.abandoned
	if m.has(closeOnlyOld) { // on an image, its sender may have sent one of them again
		closing &^= s.verdicts()
	}
	return records{entries: only(l), closed: closing}
}

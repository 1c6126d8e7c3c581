package mailmodel

// A sender that asks first binds a letter to an era in which the destination has been open since the letter was accepted,
// and sends the body once that note is safe, or at a friend. Until then a cancel may name any era. Runs without that option have the
// sender of an earlier release, which binds a letter to the era of any record.

// noteBoot is called as an end boots or closes.
func (m *model) noteBoot(i int) {
	for l := range m.next.nLetters {
		x := &m.next.letters[l]
		x.early = x.early || m.asks && i == dst && m.next.ends[dst].phase == open
	}
}

// askAbout sends all that may be sent about a letter with no era: a question, a draft and a cancel.
func (m *model) askAbout(s *state, l uint8) {
	x, to := &s.letters[l], &s.ends[dst]
	if !m.asks || s.ends[src].phase != open || !s.unsettled(l) || to.phase != open {
		return
	}
	if _, bound := m.eraOf(s, l); !bound {
		x.answered |= 1 << to.terms[to.term].era
		x.cancels |= 1 << to.terms[to.term].era
		m.sendDraft(s, l)
	}
}

// mayLeave reports whether the body of a bound letter may.
func (m *model) mayLeave(s *state, l uint8) bool {
	e := &s.ends[src]
	_, noted := e.find(e.log, opBind, l)
	_, safe := e.find(m.safe(src, e)|m.copied(src, e), opBind, l)
	return !m.asks || !noted || safe || m.mayActAlone(src, e) || m.without(leaveWhenSafe)
}

// mayHaveLeft reports whether the letter in a batch may have left, though the log has no note of its era.
func (m *model) mayHaveLeft(e *end, b uint8) bool {
	term := e.batches[b].term
	if m.asks {
		orphan := e.rank(term) < e.rank(e.terms[e.term].era) || e.blindSince(term) && !m.without(blindMayHaveLeft)
		return orphan && !(e.terms[e.term].regained | e.fresh).has(b) && !m.failedUnsent(e, b) && !m.without(doubtMayHaveLeft)
	}
	return term != e.term && !m.without(recoveredIsFirstEra)
}

func (m *model) bind(l uint8) {
	s := m.from
	to, eras := &s.ends[dst], m.erasToBind(s, l)
	for era := range uint8(maxTerms) {
		if eras&(1<<era) != 0 {
			m.begin().ends[src].write(opBind, l, era)
			m.finish("writes an era for letter", src, -1, l, !m.asks || era == to.terms[to.term].era)
			m.mayBeBlank(l, era)
		}
	}
}

// hearElsewhere lets the sender hear any such answer that was ever sent. One is due if the destination would say it now.
func (m *model) hearElsewhere(l uint8, due bool) {
	s := m.from
	own, bound := m.eraOf(s, l)
	if bound && s.letters[l].over&(1<<own) != 0 {
		m.begin().ends[src].write(opResult, l, unknown)
		m.finish("hears of another era, and gives up letter", src, -1, l, due)
	}
}

// refusalCounts reports whether the letter was ever refused in an era that its sender may believe.
func (m *model) refusalCounts(s *state, l uint8) bool {
	own, bound := m.eraOf(s, l)
	return !m.asks || !bound || s.letters[l].refusedIn&(1<<own) != 0 || m.without(refusalNamesEra)
}

// lapse lets a deadline pass. Later letters then no longer name the letter.
func (m *model) lapse(l uint8) {
	if m.lapses && !m.from.lapsed(l) {
		m.begin().ends[src].write(opLapse, l, 0)
		m.finish("drops the body of letter", src, -1, l, false)
	}
}

// judgeCancel takes a lapse for a client's cancel, which no deadline would bring back.
func (m *model) judgeCancel(s *state, l uint8) {
	e, x := &s.ends[src], &s.letters[l]
	if _, safe := e.find(m.safe(src, e), opLapse, l); safe || s.lapsed(l) && m.without(cancelWhenSafe) {
		x.shownCancelled = true
	} else if x.shownCancelled && !s.lapsed(l) && !e.forgot {
		m.breaks(cancelUndone)
	}
}

func (s *state) lapsed(l uint8) bool {
	_, is := s.ends[src].find(s.ends[src].log, opLapse, l)
	return is
}

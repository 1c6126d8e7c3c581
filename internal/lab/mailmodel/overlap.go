package mailmodel

// Four ways to be quicker. A draft is a body that waits at the destination. A rider is a question that a look-up
// carries, in the clear. An unasked sender asks no question, and binds a letter to the era of any record.
// An escort is a friend that gets a request with the note of its era, and sends it on once it has stored that.

// sendDraft sends a body before its letter has an era. That changes nothing: the later request that says "take it" is
// the one that would have had the body. Without the rule, a draft counts as that request, for the first era.
func (m *model) sendDraft(s *state, l uint8) {
	if m.without(draftIsNoLetter) {
		s.letters[l].sent |= request(m.previous(s, l, 0), 0)
	}
}

// erasToBind has one bit for each era that the sender may now write for a letter. Whoever can guess a rider can have
// it answered before its letter exists, and hold that answer back.
func (m *model) erasToBind(s *state, l uint8) uint8 {
	switch to := &s.ends[dst]; {
	case !m.asks || m.unasked || m.without(answerIsYounger):
		return to.eras
	case m.without(riderIsSecret):
		return s.letters[l].answered | 1 // the destination was open in the first era before any letter
	}
	return s.letters[l].answered
}

// bareCounts reports whether a copy that left before its letter had a blank receipt can be taken after a catch-up.
// One that left unasked says so, and then counts only as a question about the letter.
func (m *model) bareCounts(x *letter) bool {
	return x.bare && (!m.unasked || m.without(unaskedOnlyInFirstTerm))
}

// escorted is a request that is at an escort, or on its way there.
type escorted struct {
	note      uint8 // the batch, plus 1
	prev, era uint8
}

// escort hands a bound letter to every friend, and lets those send it that have its note, whatever has become of the sender.
func (m *model) escort(s *state, l uint8) {
	if !m.escorts {
		return
	}
	e := &s.ends[src]
	var now escorted
	if era, body, ok := m.sending(s, l); ok && body == 0 && !m.sendsNoBody(s, l) {
		for b := range e.nBatches {
			if x := &e.batches[b]; x.op == opBind && x.letter == l && e.log.has(b) {
				now = escorted{b + 1, m.previous(s, l, era), era}
			}
		}
	}
	for f := range m.friendsOf(src, e) {
		fr := &e.friends[f]
		held := &fr.escorted[l]
		if held.note == 0 && !fr.unasked && !fr.removed {
			*held = now
		}
		if held.note != 0 && fr.held.has(held.note-1) {
			s.letters[l].sent |= request(held.prev, held.era)
			*held = escorted{}
		}
	}
}

// passEarly lets an escort send a request before it has stored the note. It keeps that debt only in memory.
func (m *model) passEarly() {
	for f, fr := range m.friendsOf(src, &m.from.ends[src]) {
		for l, held := range fr.escorted {
			if m.passesEarly && held.note != 0 {
				s := m.begin()
				nf := &s.ends[src].friends[f]
				s.letters[l].sent |= request(held.prev, held.era)
				nf.owes |= 1 << (held.note - 1)
				m.finish("has not stored its note, and passes on letter", src, f, uint8(l), false)
			}
		}
	}
}

// settleDebt is part of each answer. A friend that has passed on a request and lacks its note is no longer steady.
func (m *model) settleDebt(fr *friend) {
	fr.unsteady = fr.unsteady || !fr.held.covers(fr.owes) && !m.without(debtIsUnsteady)
	fr.owes = 0
}

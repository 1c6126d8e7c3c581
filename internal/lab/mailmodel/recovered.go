package mailmodel

// An entry that turns up after its reader has gone on is marked as recovered. Once and in order is promised of all others.

// A position says that a reader has had all that the log had in a term, up to a batch.
type position struct{ in, at uint8 }

// recovered reports whether the node marks an entry, for a reader that has passed those of the log.
func (m *model) recovered(b uint8, passed set, trail ...position) bool {
	s := m.from
	e := &s.ends[dst]
	if last := m.last(s, passed&e.log); last != none && m.atMost(s, e.batches[b].letter, last) && !m.without(markOvertaken) {
		return true
	}
	for _, p := range trail {
		if !m.knows(e, p, b) && !m.without(markPastLostStretch) {
			return true
		}
	}
	return false
}

// listedWithout returns what the log had in the terms in which a batch was missing.
func (m *model) listedWithout(e *end, missing uint8) (s set) {
	for t := range uint8(maxTerms) {
		for b := range e.nBatches {
			if e.terms[e.term].follows&(1<<t) != 0 && !m.had(e, t, missing) && m.had(e, t, b) {
				s |= 1 << b
			}
		}
	}
	return s
}

// knows reports whether the log can tell all that a reader has had from a batch on.
func (m *model) knows(e *end, p position, from uint8) bool {
	if p.in == e.term || e.place(p.at) < e.place(from) {
		return true
	}
	for b := range e.nBatches {
		had := e.batches[b].term == p.in || e.terms[p.in].kept.has(b)
		if had && !e.log.has(b) && e.place(from) <= e.place(b) && e.place(b) <= e.place(p.at) {
			return false
		}
	}
	return e.terms[e.term].follows&(1<<p.in) != 0
}

// name notes a letter in the cursor, after a catch-up.
func (m *model) name(r *reader, l uint8) {
	if term := m.from.ends[dst].term; term != 0 && !m.without(cursorNamesLetters) {
		if r.named |= 1 << l; m.fullCursor {
			r.namedIn = term
		}
	}
}

// forgetNames has a full cursor lose its names with their term. Within one term they stand in for the code's rule that
// a log lists only one entry of each letter, which the model lacks.
func (m *model) forgetNames(r *reader) {
	if m.fullCursor && r.named != 0 && r.namedIn != m.from.ends[dst].term {
		r.named, r.gaveWay = 0, true
	}
}

// judgeMark wants no mark that the faults do not explain.
func (m *model) judgeMark() {
	if e := &m.from.ends[dst]; !e.fooled && e.eras <= 1 {
		m.breaks(needlessMark)
	}
}

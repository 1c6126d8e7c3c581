package mailmodel

// In runs that are both late and returns, a friend that was given up comes back with batches that no catch-up has seen.

// fetchReturned has the node catch up for those, at any time or never.
func (m *model) fetchReturned(i, f int) {
	e := &m.from.ends[i]
	fr := &e.friends[f]
	unseen := e.broughtBack(fr) & e.confirmedOnce
	if !m.late || e.phase != open || unseen == 0 {
		return
	}
	m.begin().ends[i].friends[f].owed = unseen
	m.boot(i, true)
	m.finish("is back after it was given up, with a batch that no catch-up has seen", i, f, nothing, false)
}

// broughtBack returns the batches of earlier terms on which no catch-up has ruled, at a friend that was given up.
func (e *end) broughtBack(fr *friend) (s set) {
	for b := range e.nBatches {
		if fr.givenUp != 0 && fr.held.has(b) && e.rank(e.batches[b].term) < e.rank(e.term) && !e.terms[e.term].seen.has(b) {
			s |= 1 << b
		}
	}
	return s
}

// offered returns what a catch-up finds at a friend.
func (m *model) offered(e *end, fr *friend) set {
	if m.without(keepGivenUp) {
		return fr.held &^ e.broughtBack(fr)
	}
	return fr.held
}

// hearReturned lets such a friend's copies count again, as any answer says what a friend holds.
func (m *model) hearReturned(i, f int) {
	e := &m.from.ends[i]
	if fr := &e.friends[f]; e.phase == open && fr.givenUp != 0 && !fr.acked.covers(fr.held&e.log) && !m.void(e, fr) && !e.ahead(fr) {
		m.begin().ends[i].friends[f].acked |= fr.held & e.log
		m.finish("is back after it was given up, and says what it holds", i, f, nothing, true)
	}
}

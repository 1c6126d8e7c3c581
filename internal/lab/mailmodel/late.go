package mailmodel

// In late runs a node starts without its disk, and gets that back at any later time. It then loses what it has written meanwhile.

// An absentDisk is a node's log and term as it left them.
type absentDisk struct {
	log  set
	term uint8
	away bool
}

func (m *model) moveDisk(i int) {
	switch e := &m.from.ends[i]; {
	case !m.late:
	case e.disk.away:
		n := &m.begin().ends[i]
		n.log, n.term, n.owed, n.disk = e.disk.log, e.disk.term, e.disk.log&e.confirmedOnce, absentDisk{}
		m.boot(i, true)
		m.finish("has its disk mounted", i, -1, nothing, m.waits)
		for b := range e.nBatches {
			if older := e.batches[b].before | 1<<b; m.olderCopy && e.disk.log.has(b) && older != e.disk.log {
				n := &m.begin().ends[i]
				n.log, n.term, n.owed, n.disk = older, e.batches[b].term, 0, absentDisk{}
				m.boot(i, true)
				m.finish("has a copy of its disk mounted that ended at batch", i, -1, b, false)
			}
		}
	case e.losses < m.ends[i].losses && m.mayLose(m.from):
		n := &m.begin().ends[i]
		n.losses++
		n.log, n.term, n.owed, n.disk = 0, 0, 0, absentDisk{e.log, e.term, true}
		m.boot(i, true)
		m.finish("starts without its disk", i, -1, nothing, false)
	}
}

// awaitsDisk is for a node that can tell that its disk is absent.
func (m *model) awaitsDisk(e *end, doubt bool) bool {
	return m.waits && e.disk.away && doubt && !m.without(waitInDoubt)
}

// unseen returns those of the found batches on which no catch-up has ruled. Verdicts among them are kept only if they were safe.
func (m *model) unseen(e *end, found set, newest uint8) (late set) {
	for b := range e.nBatches {
		x, t := &e.batches[b], &e.terms[newest]
		unsafe := (x.op == opTake || x.op == opRefuse) && e.rank(t.era) <= e.rank(x.term) && !e.found.has(b)
		if m.late && found.has(b) && x.term != newest && !t.seen.has(b) && !unsafe && !m.without(keepUnseen) {
			late |= 1 << b
		}
	}
	return late
}

// A shortfall is what the catch-up that began an era was missing, if it had no other doubt.
type shortfall struct {
	of       uint8 // the newest term that it found, plus 1
	_        uint8
	wanted   set
	regained set // late batches, once all of that has turned up
}

// noteShortfall completes a term.
func (m *model) noteShortfall(e *end, t *term, c choice) {
	switch found := e.found | e.log; {
	case !m.late || !m.asks:
	case e.doubt:
		t.shortfall = shortfall{}
	case c.doubt:
		t.shortfall = shortfall{of: c.newest + 1, wanted: e.claimed | e.terms[c.newest].kept}
	case t.of == e.term+1 && (found.covers(t.wanted) || m.without(reachTheMark)):
		t.shortfall = shortfall{}
		for b := range e.nBatches {
			if m.unseen(e, found, c.newest).has(b) && e.rank(e.batches[b].term) >= e.rank(e.terms[e.term].era) {
				t.regained |= 1 << b
			}
		}
	}
}

// noteSeen completes a term that follows the newest.
func (m *model) noteSeen(e *end, t *term, found set, newest uint8) {
	if m.late {
		t.seen = t.seen&^e.terms[newest].kept | found
	}
	if m.late || m.termless && m.acks {
		t.follows |= 1 << newest
	}
}

// had reports whether the log is known to have had a batch in that term.
func (m *model) had(e *end, in, b uint8) bool {
	known := in == e.term || e.terms[e.term].follows&(1<<in) != 0 || m.without(lostTermHadNothing)
	switch {
	case m.without(positionNamesTerm), e.batches[b].term == in:
		return true
	case !known: // that term is lost, and the cursor has a hash of what it began with
		return e.terms[in].kept == e.terms[e.term].kept && e.terms[in].kept.has(b)
	}
	return e.terms[in].kept.has(b) || e.terms[e.term].follows&(1<<in) == 0
}

// hasAllUpTo reports whether the log has come from a batch's term, and has no hole before the batch.
func (m *model) hasAllUpTo(e *end, b uint8) bool {
	own, now := e.batches[b].term, &e.terms[e.term]
	for other := range e.nBatches {
		if (e.batches[other].term == own || e.terms[own].kept.has(other)) && e.place(other) < e.place(b) && !now.kept.has(other) {
			return false
		}
	}
	return now.follows&(1<<own) != 0
}

// readLate is read for a reader with a position in each term. Its acknowledgement frees just what it would skip.
func (m *model) readLate() {
	s := m.from
	e, r := &s.ends[dst], s.reader
	if m.forgetful && r.trail != [maxTerms]uint8{} {
		m.begin().reader = reader{seen: r.seen, highest: r.highest}
		m.finish("has a reader that drops its cursor", dst, -1, nothing, false)
	}
	listed := m.listed(s)
	unread := listed
	var trail []position
	for t, at := range r.trail {
		if at != 0 {
			trail = append(trail, position{uint8(t), at - 1})
		}
		for b := range e.nBatches {
			if at != 0 && e.place(b) <= e.place(at-1) && m.had(e, uint8(t), b) {
				unread &^= 1 << b
			}
		}
	}
	n := m.begin()
	for b := range e.nBatches {
		if (listed &^ unread).has(b) && r.seen&(1<<e.batches[b].letter) == 0 {
			m.breaks(readerHidden)
			m.finish("hides from the reader letter", dst, -1, e.batches[b].letter, false)
			return
		}
	}
	if unread == 0 {
		return
	}
	b := e.first(unread)
	l := e.batches[b].letter
	passed := listed &^ unread
	if (trail == nil || r.trail[e.term] != 0) && !m.without(markWithNoOlderCursor) {
		passed |= listed & m.listedWithout(e, b)
	}
	recovered := m.recovered(b, passed, trail...)
	m.forgetNames(&r)
	warned := r.warned == e.term+1
	if recovered && r.gaveWay && r.named&(1<<l) == 0 && !warned && !m.without(refuseLostPlace) {
		m.judgeMark()
		n.reader.warned = e.term + 1
		m.finish("refuses the reader's cursor, and gives it one to go on from, before letter", dst, -1, l, false)
		return
	}
	what := "shows the reader letter"
	switch {
	case r.named&(1<<l) != 0:
		what = "skips, as the cursor names it, letter"
	case r.seen&(1<<l) != 0 && m.forgetful:
		what = "shows the reader again letter"
	case r.seen&(1<<l) != 0 && !(recovered && warned):
		m.breaks(readerTwice)
	case recovered && !m.waits: // a node that can tell must keep the order
		m.judgeMark()
	case m.forgetful && m.last(s, listed) != r.highest-1: // the log has lost what it read, and no cursor says so
	case l+1 < r.highest:
		m.breaks(readerOrder)
	}
	m.name(&r, l)
	r.trail[e.term], r.highest, r.seen = b+1, max(r.highest, l+1), r.seen|1<<l
	if own := e.batches[b].term; own != e.term && m.hasAllUpTo(e, b) && (r.trail[own] == 0 || e.place(r.trail[own]-1) < e.place(b)) {
		r.trail[own] = b + 1
	}
	n.reader = r
	m.finish(what, dst, -1, l, false)
}

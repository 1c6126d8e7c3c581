package mailmodel

// forked returns those batches of a term that are in one of two branches.
func (e *end) forked(in set, term uint8) (forked set) {
	for a := range e.nBatches {
		for b := range a {
			x, y := &e.batches[a], &e.batches[b]
			if in.has(a) && in.has(b) && x.term == term && y.term == term && !x.before.has(b) {
				forked |= 1<<a | 1<<b
			}
		}
	}
	return forked
}

// join is what a new term does with two branches of the term before it.
func (m *model) join(i int, e *end, t *term, newest uint8) {
	forked := e.forked(t.kept, newest)
	if forked == 0 {
		return
	}
	t.own, t.lost = forked&e.log, forked&^e.log
	if i == src {
		return
	}
	s, records := m.from, e.records(t.kept)
	for b := range e.nBatches {
		if e.batches[b].op != opTake || !forked.has(b) {
			continue
		}
		other := t.own
		if t.own.has(b) {
			other = t.lost
		}
		l := e.batches[b].letter
		if m.twin(s, other, l) { // a trim leaves its id
			if t.own.has(b) && !m.without(listTwinOnce) {
				t.hidden |= 1 << b
			}
		} else if last := m.last(s, records&other); last != none && m.atMost(s, l, last) && m.without(keepPassed) {
			t.hidden |= 1 << b
		}
	}
}

// twin reports whether those batches of the destination took a letter with the same id.
func (m *model) twin(s *state, in set, l uint8) bool {
	e := &s.ends[dst]
	for b := range e.nBatches {
		if x := &e.batches[b]; in.has(b) && x.op == opTake && m.id(s, x.letter) == m.id(s, l) {
			return true
		}
	}
	return false
}

// cancelled reports whether a letter is of the sender's lost branch, while its own branch has a letter too.
func (m *model) cancelled(s *state, l uint8) bool {
	e := &s.ends[src]
	t := &e.terms[e.term]
	for p := range s.nLetters {
		if t.lost.has(s.letters[l].batch) && t.own.has(s.letters[p].batch) {
			return !m.without(cancelLostBranch)
		}
	}
	return false
}

// place orders the inbox: by term, then the lost branch before the node's own, then as the batches were made.
func (e *end) place(b uint8) int {
	p := int(e.terms[e.batches[b].term].count)*2*maxBatches + int(b)
	if e.terms[e.term].own.has(b) {
		p += maxBatches
	}
	return p
}

func (e *end) first(of set) uint8 {
	best := uint8(nothing)
	for b := range e.nBatches {
		if of.has(b) && (best == nothing || e.place(b) < e.place(best)) {
			best = b
		}
	}
	return best
}

// listed returns the entries that can be read. One that is acknowledged stays until it is trimmed, which is the worse case.
func (m *model) listed(s *state) (entries set) {
	e := &s.ends[dst]
	in := m.safe(dst, e)
	if m.without(readWhenSafe) {
		in = e.log
	}
	if m.passes {
		in = e.withPassing(in)
	}
	in = e.records(in) &^ e.terms[e.term].hidden
	for b := range e.nBatches {
		if in.has(b) && e.batches[b].op == opTake {
			entries |= 1 << b
		}
	}
	return entries
}

// A reader keeps its cursor, and may come at any time. Readers change nothing, so one stands for any number.
type reader struct {
	at     uint8 // the last entry that it read, plus 1
	branch uint8 // where it was in the node's own branch at the join, plus 1
	term   uint8 // in which it last read
	before uint8 // at, as that began
	joined bool  // the cursor was given out after the join
	holes  set   // see pass.go

	trail   [maxTerms]uint8 // in late runs: at, for each term
	named   uint8           // and the letters that its cursor names
	namedIn uint8           // the term in which it last named one
	gaveWay bool            // a full cursor has lost a name of an earlier term
	warned  uint8           // the term in which its cursor was last refused, plus 1

	// The judge's.
	seen    uint8 // ids
	highest uint8 // letter, plus 1
	skipped uint8 // letters that it has passed unseen, and that nobody has acknowledged
}

func (m *model) read() {
	s := m.from
	e, r := &s.ends[dst], s.reader
	if !m.cursor || e.phase != open {
		return
	}
	if m.late {
		m.readLate()
		return
	}
	if b := r.at - 1; r.at != 0 && !e.log.has(b) && e.rank(e.batches[b].term) >= e.rank(e.term) && !m.without(cursorIsSign) {
		m.begin()
		m.boot(dst, true)
		m.finish("is shown a cursor that it lacks", dst, -1, nothing, false)
		return
	}
	if m.receipts && r.term != e.term {
		r.term, r.before = e.term, r.at
	}
	own := e.terms[e.term].own
	if !r.joined && r.at != 0 && own.has(r.at-1) && !m.without(cursorKeepsBranch) {
		r.at, r.branch = 0, r.at
	}
	r.joined = own != 0
	var passed set
	if r.branch != 0 {
		passed = e.batches[r.branch-1].before | 1<<(r.branch-1)
	}
	unread := m.listed(s)
	for b := range e.nBatches {
		twin := unread.has(b) && m.twin(s, passed&own, e.batches[b].letter) // the entry's second mark
		if passed.has(b) || twin || m.hadAlias(e, r, b) || r.at != 0 && e.place(b) <= e.place(r.at-1) && !r.holes.has(b) {
			unread &^= 1 << b
		}
	}
	if unread == 0 {
		for listed, b := m.listed(s), uint8(0); b < e.nBatches; b++ {
			if l := e.batches[b].letter; listed.has(b) && r.seen&(1<<l) == 0 && !m.acknowledged(s, 1<<e.nBatches-1, l) {
				r.skipped |= 1 << l
			}
		}
		if r.skipped != s.reader.skipped && !m.keyed {
			m.begin().reader = r
			m.finish("tells the reader that there is no more", dst, -1, nothing, false)
		}
		return
	}
	b := e.first(unread)
	l := e.batches[b].letter
	n := m.begin()
	if r.seen&(1<<m.id(s, l)) != 0 && !m.bothForgot(s, m.id(s, l)) {
		m.breaks(readerTwice)
	}
	if m.passes { // two senders' letters have no order
		m.stepTo(&r, b)
		r.seen |= 1 << l
		n.reader = r
		m.finish("shows the reader letter", dst, -1, l, false)
		return
	}
	// A mark excuses the order only of a letter that its sender has passed. All others can be kept in theirs.
	if m.givenUpOn(s, l) && m.recovered(b, m.listed(s)&^unread|passed) {
		m.judgeMark()
	} else if l+1 < r.highest {
		m.breaks(readerOrder)
	}
	r.at, r.highest = b+1, max(r.highest, l+1)
	r.seen |= 1 << m.id(s, l)
	for p := range l {
		if r.seen&(1<<p) == 0 && !m.acknowledged(s, 1<<e.nBatches-1, p) {
			r.skipped |= 1 << p
		}
	}
	n.reader = r
	m.finish("shows the reader letter", dst, -1, l, false)
}

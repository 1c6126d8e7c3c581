package floodmodel

// A series is entries in which a cursor keeps one position for each term.
type series struct {
	text    string
	entries set // all that a position can pass, whether the node has them or not
	next    maybe
}

// unread returns those that a reader is still to get.
func (s *state) unread(r *reader, of set) set { return of &^ r.passed &^ s.disk.acks &^ s.disk.closed }

// lists returns what a reader would get next.
func (m *model) lists(s *state, i int) (plain, early, old series) {
	r := &s.readers[i]
	plain.text, early.text, old.text = "gets letter", "gets early letter", "gets old letter"
	if s.phase == whole || !m.has(hideOld) {
		plain.entries = s.disk.entries
		plain.next = s.first(s.unread(r, plain.entries))
		return plain, early, old
	}
	own := s.verdicts()
	early.entries = own.where(func(l uint8) bool { return s.letters[l].early })
	plain.entries = own &^ early.entries
	waits := early.entries.where(func(l uint8) bool {
		return !(s.provedRead() | r.passed).has(s.letters[l].needs.value()) && m.has(earlyWaits)
	})
	if !m.has(earlySeries) {
		plain.entries, early.entries = own, 0
	}
	plain.next = s.first(s.unread(r, plain.entries) &^ waits)
	if !m.has(cursorPerTerm) {
		plain.entries = s.takenIn(anyTerm)
	}
	if next := s.first(s.unread(r, early.entries)); next != none && !waits.has(next.value()) {
		early.next = next
	}
	old.entries = m.resumable(s, i)
	rest := s.unread(r, old.entries) &^ s.provedRead()
	if !m.has(resumeToHole) {
		rest &= s.disk.entries
	}
	if next := s.first(rest); next != none && s.disk.entries.has(next.value()) {
		old.next = next
	}
	return plain, early, old
}

// resumable returns the entries from before the loss that a reader may go on with, as far as they are in hand.
// Its cursor shows which it has had, whatever acknowledgements are dark. But if a term came between the cursor's and
// this loss, a later letter may have passed one of them, on evidence that is now dark too.
func (m *model) resumable(s *state, i int) set {
	r := &s.readers[i]
	switch {
	case !m.with(resumes):
		return 0
	case !m.has(resumeWithCursor):
		return s.takenIn((s.disk.terms | 1) &^ s.own)
	case r.anchor == none:
		return 0
	}
	usual := s.upTo(r.anchor.value()) | s.own
	heardOf := s.disk.terms | s.upTo(s.now) | s.termsOf(s.provedRead())
	if !usual.covers(s.termsOf(r.passed)) && m.has(resumeInOwnTerm) || !usual.covers(heardOf) && m.has(resumeInLastTerm) {
		return 0
	}
	return s.takenIn(only(r.anchor.value()))
}

func (m *model) readerSteps() {
	s := m.from
	for i, kind := range m.readers {
		r, who := &s.readers[i], readerNames[i]
		if kind == noReader || s.imaged == onImage && r.passed&s.lostBranch != 0 { // such a cursor closes the node
			continue
		}
		plain, early, old := m.lists(s, i)
		for _, list := range [...]series{plain, early, old} {
			if list.next != none {
				m.step(who, list.text, list.next.value(), due, func(s *state) { m.read(s, i, list) })
			}
		}
		inherited := s.disk.entries &^ s.takenIn(only(s.now))
		if s.phase == whole && !r.anchor.is(s.now) && s.unread(r, inherited) == 0 && m.with(resumes) && m.mayLose(s) {
			m.step(who, "gets a cursor of term", s.now, perhaps, func(s *state) {
				s.readers[i].anchor = some(s.now)
				s.readers[i].passed |= s.disk.acks
			})
		}
		pageHasIt := m.readers[0] != page || s.readers[0].seen.covers(r.passed) // it gets each entry before that is freed
		if !s.disk.acks.covers(r.passed) && kind != page && pageHasIt {
			m.write(acknowledges[i], noNumber, perhaps, func(s *state) records {
				s.readers[i].acked |= r.seenWithCursor
				s.acked |= r.passed
				return records{acks: s.disk.acks | r.passed}
			})
		}
	}
}

var acknowledges = [maxReaders]string{"frees all that reader A has had", "frees all that reader B has had"}

// read shows an entry, and moves the cursor past all before it in its series.
func (m *model) read(s *state, i int, list series) {
	l := list.next.value()
	m.judgeRead(s, i, l)
	s.readers[i].passed |= list.entries.where(func(o uint8) bool { return s.position(o) <= s.position(l) })
}

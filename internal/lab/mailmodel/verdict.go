package mailmodel

// A friend with no room syncs only the mark of a result, so one lost disk would leave the letter without it. If a friend has the
// letter, its verdict is therefore a note first, and the result is written once that note has a copy.
// The code spares the first 64 letters the note, by naming their verdicts in the mark. Here a mark names none.

// noteVerdict reports whether it has written such a note in place of a result, or there is one already.
func (m *model) noteVerdict(l uint8, v verdict, due bool) bool {
	e := &m.from.ends[src]
	if _, noted := e.find(e.log, opVerdict, l); noted {
		return true
	}
	if !m.insures(l) || m.without(verdictIsCopied) {
		return false
	}
	m.begin().ends[src].write(opVerdict, l, v)
	m.next.letters[l].insured = m.firstVerdict(l)
	m.finish("notes the verdict on letter", src, -1, l, due)
	return true
}

// firstVerdict is false if an earlier one was shown with no copy, which may have gone back.
func (m *model) firstVerdict(l uint8) bool {
	return m.from.reported[m.id(m.from, l)] == 0 || m.from.letters[l].insured
}

// insures reports whether a friend has a letter, so that its result must outlast the sender's disk.
func (m *model) insures(l uint8) bool {
	return m.verdictNotes && m.atFriends(src, &m.from.ends[src]).has(m.from.letters[l].batch)
}

// concludeNoted writes the result for a note that has a copy.
func (m *model) concludeNoted(l uint8) {
	e := &m.from.ends[src]
	if v, copied := e.find(m.copied(src, e), opVerdict, l); copied {
		m.begin().ends[src].write(opResult, l, v)
		m.finish("has a copy of the verdict, and settles letter", src, -1, l, true)
	}
}

// recalled is the verdict that a sender shows after a catch-up, as it may have lost the result.
func (m *model) recalled(s *state, l uint8) verdict {
	e := &s.ends[src]
	for b := range e.nBatches {
		if x := &e.batches[b]; x.op == opVerdict && x.letter == l && x.term != e.term && m.copied(src, e).has(b) {
			return x.arg
		}
	}
	return 0
}

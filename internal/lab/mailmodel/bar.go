package mailmodel

// In runs with bars, a sender that has caught up may end an alert for which its log has no letter. It then asks the
// destination for a bar: a record that no letter with that key is taken, up to the number of the alert's end.
// A bar is a letter with no body here. It is no outcome of its key, which may be offered again.

// endAlert writes the end of an alert, whose key has no letter in the log.
func (m *model) endAlert(key uint8) {
	s := m.from
	if !m.bars || s.ends[src].term == 0 || s.letters[0].bar || s.letters[1].bar {
		return
	}
	n := m.begin()
	l := n.nLetters
	n.nLetters++
	n.letters[l] = letter{key: key, batch: n.ends[src].nBatches, bar: true}
	n.ends[src].write(opAccept, l, 0)
	m.finish("ends an alert with no letter, and asks for bar", src, -1, l, false)
}

// barred reports whether those records of the destination keep it from taking a letter.
func (m *model) barred(s *state, in set, l uint8) bool {
	for bar := range s.nLetters {
		if x := &s.letters[bar]; x.bar && x.key == s.letters[l].key && (m.atMost(s, l, bar) || m.without(barHasAnEnd)) {
			if _, written := s.ends[dst].find(in, opRefuse, bar); written {
				return true
			}
		}
	}
	return false
}

// outweighed reports whether a batch is a bar that says nothing about a letter: that is another, or its key was taken.
func (m *model) outweighed(s *state, in set, x *batch, l uint8) bool {
	if !s.letters[x.letter].bar {
		return false
	}
	for p := range s.nLetters {
		if _, took := s.ends[dst].find(in, opTake, p); took && s.letters[p].key == s.letters[l].key {
			return true
		}
	}
	return x.letter != l
}

// judgeBar checks that no earlier letter can be read once a name has been called expired.
func (m *model) judgeBar(s *state, bar uint8) {
	from, x := &s.ends[src], &s.letters[bar]
	if v, _ := from.find(m.safe(src, from), opResult, bar); v == refused && from.phase == open {
		x.expired = true
	}
	to := &s.ends[dst]
	if !x.expired || to.phase != open || to.forgot {
		return
	}
	for l := range bar {
		if _, readable := to.find(m.listed(s), opTake, l); readable && s.letters[l].key == x.key {
			m.breaks(falseExpired)
		}
	}
}

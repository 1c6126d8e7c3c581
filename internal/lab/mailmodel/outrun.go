package mailmodel

// In runs that outrun, the sender writes down that a later letter has passed one which its destination lacks. It never
// sends that again, and no later letter names it. A repeat of its key takes its place, under a new number.

// reportMissing is the destination's word that it has no verdict on a letter, and that its last has passed it.
func (m *model) reportMissing(s *state, l uint8) {
	e, x := &s.ends[dst], &s.letters[l]
	if !m.outruns || e.phase != open || x.cancels&(1<<e.terms[e.term].era) == 0 || m.recorded(s, e.records(e.log), l).verdict != 0 {
		return
	}
	last := m.last(s, e.records(m.safe(dst, e)))
	x.missing = x.missing || last != none && m.atMost(s, l, last)
}

// outrun is what the sender does with such a letter.
func (m *model) outrun(l uint8) {
	s := m.from
	switch {
	case !s.letters[l].missing || s.stopped(l) || s.lapsed(l):
	case !s.outrun(l):
		m.begin().ends[src].write(opOutrun, l, uint8(min(s.letters[l].sent, 1)))
		m.finish("hears that a later one has passed letter", src, -1, l, false)
	case m.keyed && s.nLetters < maxLetters:
		era, bound := m.eraOf(s, l)
		if bound {
			era++
		}
		m.accept(s.letters[l].key, era)
	}
}

func (s *state) outrun(l uint8) bool {
	_, is := s.ends[src].find(s.ends[src].log, opOutrun, l)
	return is
}

// repeated reports whether another letter has taken the place of one that was outrun.
func (s *state) repeated(l uint8) bool {
	for p := l + 1; p < s.nLetters; p++ {
		if s.letters[p].key == s.letters[l].key && s.ends[src].log.has(s.letters[p].batch) {
			return s.outrun(l)
		}
	}
	return false
}

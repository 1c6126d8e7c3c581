package mailmodel

// A destination that has caught up in doubt answers elsewhere to a letter that names another era, and says how long ago
// it booted or closed. If no copy had left by then, no lost verdict can be about the letter, and the sender moves it.

// noteBoot is called as an end boots or closes.
func (m *model) noteBoot(i int) {
	m.next.ends[i].restarted = m.moves && i == src
	for l := range m.next.nLetters {
		x := &m.next.letters[l]
		if i == dst {
			x.early = m.moves && x.cancels != 0
		} else if m.without(restartKeepsEarly) {
			x.early = false
		}
	}
}

func (m *model) sayElsewhere(s *state, x *letter) {
	e := &s.ends[dst]
	if x.early && !m.without(moveOnlyLate) {
		x.tooLate |= 1 << e.terms[e.term].era
	} else {
		x.late |= 1 << e.terms[e.term].era
	}
}

// hearElsewhere lets the sender hear any such answer that was ever sent. One is due if the destination would say it now.
func (m *model) hearElsewhere(l uint8, due bool) {
	s := m.from
	x, from, to := &s.letters[l], &s.ends[src], &s.ends[dst]
	own, bound := m.eraOf(s, l)
	if !bound {
		return
	}
	for era := range uint8(maxTerms) {
		if (x.late|x.tooLate)&(1<<era) == 0 || era == own && !m.without(ignoreOwnEra) {
			continue
		}
		due := due && era == to.terms[to.term].era
		late := x.late&(1<<era) != 0 && era != own
		if late {
			m.begin().ends[src].write(opBind, l, era)
			m.finish("moves to the destination's era letter", src, -1, l, due)
		}
		// A sender that has restarted knows when the letter first left only if a friend has timed the gap.
		if !late || x.tooLate&(1<<era) != 0 || from.restarted {
			m.begin().ends[src].write(opResult, l, unknown)
			m.finish("hears of another era, and gives up letter", src, -1, l, due)
		}
	}
}

// readRecord lets the sender move a letter on the word of any record that was ever published, with no answer from the
// destination. A record says for how long its era has lasted, so it is as good as an answer that came late.
func (m *model) readRecord(l uint8) {
	s := m.from
	to := &s.ends[dst]
	own, bound := m.eraOf(s, l)
	if !m.records || !bound || s.stopped(l) || s.letters[l].early && !m.without(recordOnlyLate) {
		return
	}
	for era := range to.nTerms {
		if to.eras&(1<<era) != 0 && to.rank(era) > to.rank(own) {
			m.begin().ends[src].write(opBind, l, era)
			m.finish("reads a record, and moves to its era letter", src, -1, l, false)
		}
	}
}

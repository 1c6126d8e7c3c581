package floodmodel

// logSteps are the destination's catch-up, and what it tells its friends.
func (m *model) logSteps() {
	d := &m.from.destination
	for f := range m.friends {
		m.friendSteps(f)
	}
	switch {
	case d.phase == whole || !d.has(answering):
	case !d.has(dark):
		m.step("D", "becomes whole, in term", d.now+1, due, m.becomeWhole)
	case d.phase == closed && m.has(opensEarly):
		for _, c := range d.clocks(d.disk.terms) {
			m.step("D", "opens half, in term %d"+c.String(), d.now+1, due, func(s *state) { m.openHalf(s, c) })
		}
	}
	if d.phase != closed && m.from.spent.trims < m.trims && d.disk.entries != 0 {
		m.write("trims its log", noNumber, perhaps, m.trim)
	}
}

func (m *model) friendSteps(f uint8) {
	s, who := m.from, friendNames[f]
	switch fr := &s.friends[f]; {
	case fr.reach == dark:
		m.step(who, "answers", noNumber, perhaps, func(s *state) { m.merge(s, f) })
		if s.spent.giveUps < m.giveUps && s.has(answering) {
			m.step(who, "is given up", noNumber, perhaps, func(s *state) {
				s.friends[f].reach, s.doubt = givenUp, true
				s.spent.giveUps++
			})
		}
	case fr.reach == givenUp:
		m.step(who, "answers, though it was given up", noNumber, perhaps, func(s *state) { m.merge(s, f) })
	case fr.reach == stranger && s.phase != whole:
		m.step(who, "is made, and holds nothing", noNumber, perhaps, func(s *state) { m.merge(s, f) })
	case fr.reach != answering || s.phase == closed:
	case fr.admitsLoss && (s.phase == whole || !m.has(noRefill)):
		m.step(who, "is refilled", noNumber, perhaps, func(s *state) {
			s.friends[f].add(s.disk)
			s.friends[f].admitsLoss = false
		})
	case m.with(marks) && fr.release == current && m.mayLose(s):
		if mark := m.readMark(s); !fr.marked.covers(mark) {
			m.step(who, "stores the read mark", noNumber, perhaps, func(s *state) { s.friends[f].marked |= mark })
		}
	}
}

// merge takes all that a friend holds. The node stays as open as it is.
func (m *model) merge(s *state, f uint8) {
	fr := &s.friends[f]
	s.disk.add(fr.records)
	fr.reach, s.doubt = answering, s.doubt || fr.admitsLoss && s.phase != whole
	if s.phase != closed {
		s.storeTerm()
	}
}

func (d *destination) storeTerm() {
	d.disk.terms |= only(d.now)
	for f := range d.friends {
		if d.friends[f].reach == answering {
			d.friends[f].terms |= d.disk.terms
		}
	}
}

// lastWholeEra is the era of the latest whole term that the disk has.
func (d *destination) lastWholeEra() uint8 {
	var last uint8
	for t := range d.disk.terms.each() {
		if !d.terms[t].half {
			last = t
		}
	}
	return d.terms[last].era
}

// openHalf begins an era that only senders with a good claim hear of. It rules on nothing earlier.
func (m *model) openHalf(s *state, c clock) {
	t := s.begin(s.disk.terms, c, true)
	if t.era = s.now; !m.has(newEra) {
		t.era = s.lastWholeEra()
	}
	s.phase = halfOpen
	s.storeTerm()
}

// becomeWhole decides as any catch-up does. So with no doubt, the era from before the loss goes on.
func (m *model) becomeWhole(s *state) {
	if s.phase == halfOpen {
		s.vouches = only(s.era())
	}
	t := s.begin(s.disk.terms, right, false)
	if t.era = s.lastWholeEra(); s.doubt {
		t.era, s.forgot = s.now, true
	}
	for kept := range s.disk.terms.each() { // any doubt about one of these would have begun a later era
		if half := s.terms[kept]; half.half && half.follows.has(t.era) && m.has(vouchesForKept) {
			s.vouches |= only(half.era)
		}
	}
	for _, fr := range s.friends {
		s.late |= fr.entries &^ s.disk.entries
	}
	s.phase, s.doubt = whole, false
	s.storeTerm()
}

// readMark returns the entries that a read mark would cover now. It is a position, so it covers some that the node lacks.
// It names the senders that have unread entries, and here it still covers what they sent before those.
func (m *model) readMark(s *state) set {
	before := s.takenIn(s.upTo(s.now))
	if s.phase == halfOpen && m.has(markOwnTerms) {
		before = s.takenIn(s.own)
	}
	if s.imaged == onImage && m.has(positionNamesBoot) {
		before &^= s.lostBranch
	}
	unread := s.disk.entries &^ s.disk.acks &^ s.disk.closed
	return before.where(func(l uint8) bool {
		first := s.first(unread & s.of(s.letters[l].from))
		return first == none || s.position(l) < s.position(first.value()) || !m.has(markNamesUnread)
	})
}

// trim returns the records that it writes again, and has friends drop the originals. A half-open node cannot tell which
// old records are live, so it leaves all of those alone. A friend on an earlier release knows only one floor for all terms.
func (m *model) trim(s *state) (carried records) {
	s.spent.trims++
	if !m.has(carryClosed) {
		s.disk.closed = 0
	}
	carried = records{entries: s.disk.entries, acks: s.disk.acks, refusals: s.disk.refusals, closed: s.disk.closed}
	if s.phase == halfOpen {
		carried.entries &= s.takenIn(s.own)
	}
	for f := range s.friends {
		switch fr := &s.friends[f]; {
		case fr.reach != answering:
		case s.phase == whole || !m.has(floorPerTerm):
			fr.records = records{marked: fr.marked, terms: fr.terms}
		case fr.release == current:
			fr.records = records{entries: fr.entries &^ carried.entries, marked: fr.marked, terms: fr.terms}
		}
	}
	return carried
}

// faultSteps are those of the destination and its friends. No disk is lost while an image is unnoticed, as the promises assume.
func (m *model) faultSteps() {
	s := m.from
	if m.imageSteps(); s.imaged == onImage {
		return
	}
	if s.spent.losses < m.losses && s.phase != closed {
		m.lossSteps()
	}
	for f, fr := range s.friends {
		if s.spent.wipes < m.wipes && fr.reach != stranger {
			m.step(friendNames[f], "loses its disk", noNumber, perhaps, func(s *state) {
				s.friends[f].records, s.friends[f].admitsLoss = records{}, true
				s.spent.wipes++
			})
		}
	}
}

func (m *model) lossSteps() {
	lose := func(text string, n uint8, i int, kept reader) {
		m.step("D", text, n, perhaps, func(s *state) {
			s.spent.losses++
			s.disk, s.doubt, s.readers[i] = records{}, m.with(restores), kept
			s.close()
		})
	}
	lose("loses its disk", noNumber, 0, m.from.readers[0])
	for i, r := range m.from.readers {
		switch had := r.passed; m.readers[i] {
		case fickle:
			r.passed, r.anchor, r.seenWithCursor = 0, none, 0
			lose("loses its disk, and a reader its cursor", noNumber, i, r)
		case page:
			for l := range had.each() {
				r.passed = had.where(func(o uint8) bool { return m.from.position(o) < m.from.position(l) })
				lose("loses its disk, and the page's place goes back to before letter", l, i, r)
			}
		}
	}
}

func (d *destination) close() {
	d.phase, d.own, d.vouches = closed, 0, 0
	for f := range d.friends {
		if d.friends[f].reach != stranger {
			d.friends[f].reach = dark
		}
	}
}

func (m *model) imageSteps() {
	switch s := m.from; {
	case !m.with(image) || s.phase != whole:
	case s.imaged == noImage:
		m.step("D", "is saved as an image", noNumber, perhaps, func(s *state) { s.image, s.imaged = s.disk, imageTaken })
	case s.imaged == imageTaken && s.image.terms == s.disk.terms && s.image != s.disk:
		m.step("D", "goes back to its image", noNumber, perhaps, func(s *state) {
			s.lostBranch, s.disk, s.image, s.imaged = s.disk.entries&^s.image.entries, s.image, records{}, onImage
		})
	case s.imaged == onImage:
		m.step("D", "notices that its disk is old", noNumber, due, func(s *state) {
			s.imaged = noticed
			s.close()
		})
	}
}

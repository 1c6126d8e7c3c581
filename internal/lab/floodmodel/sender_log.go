package floodmodel

// senderFaults are the first sender's. Its friends are not modelled one by one: while it is half open it uses none of its
// old letters, and then it gets them all, or all but one.
func (m *model) senderFaults(sender uint8) {
	s, p, who := m.from, &m.from.senders[sender], senderNames[sender]
	if sender != 0 {
		return
	}
	if m.senderImageSteps(); p.imaged == onImage {
		return
	}
	if p.release == earlier {
		m.step(who, "is upgraded", noNumber, perhaps, func(s *state) {
			s.senders[sender].release = current
			s.restart(sender)
		})
		return
	}
	if s.spent.restarts < m.restarts {
		m.step(who, "restarts", noNumber, perhaps, func(s *state) {
			s.restart(sender)
			s.spent.restarts++
		})
	}
	if s.spent.senderLosses < m.senderLosses {
		m.senderLoses(sender, 1)
		if p.now > 0 {
			m.senderLoses(sender, only(p.now))
		}
	}
	if p.halfOpen() {
		m.step(who, "becomes whole", noNumber, perhaps, func(s *state) { m.senderMerges(s, sender) })
		for l := range s.of(sender).each() {
			if m.with(senderGaps) && s.letters[l].where == hidden {
				m.step(who, "becomes whole, but every record is lost of letter", l, perhaps, func(s *state) {
					s.letters[l].where, s.senders[sender].gap = gone, some(p.now+1)
					m.senderMerges(s, sender)
				})
			}
		}
	}
}

func (s *state) restart(sender uint8) {
	for l := range s.of(sender).each() {
		x := &s.letters[l]
		x.earlierBoot, x.answered = x.status.pending(), 0
	}
}

// senderLoses opens the sender half, with friends that know of those terms.
func (m *model) senderLoses(sender uint8, known set) {
	for _, c := range m.from.senders[sender].clocks(known) {
		text := "loses its disk, and opens half in term %d"
		if !known.has(m.from.senders[sender].now) {
			text += ", with no record of the last"
		}
		m.step(senderNames[sender], text+c.String(), m.from.senders[sender].now+1, perhaps, func(s *state) {
			s.restart(sender)
			for l := range s.inLog(sender).each() {
				s.letters[l].where = hidden
			}
			s.senders[sender].own = 0
			s.senders[sender].begin(known, c, true)
			s.spent.senderLosses++
		})
	}
}

// senderMerges brings the old letters back. One that a later letter may have passed is outrun, and waits for its deadline.
func (m *model) senderMerges(s *state, sender uint8) {
	p, old := &s.senders[sender], s.of(sender).where(func(l uint8) bool { return s.letters[l].where == hidden })
	for l := range old.each() {
		s.letters[l].where, s.letters[l].inherited = atHand, true
	}
	for l := range old.each() {
		x := &s.letters[l]
		for o := range s.inLog(sender).each() {
			y := &s.letters[o]
			passed := y.status != waiting && p.terms[y.term].follows.has(x.term) && m.has(outrunByLater)
			x.outrun = x.outrun || x.status.pending() && passed
		}
		m.breaks(notedIsPassed, x.outrun && x.noted && !x.cancelled && !s.takenIn(anyTerm).has(l))
	}
	for l := range s.inLog(sender).each() {
		x := &s.letters[l]
		x.outrun = x.outrun || x.status.pending() && m.has(outrunByUnordered) && s.yields(l)
	}
	for t := range p.now {
		if p.unordered(t, p.now) && m.has(unorderedIsGap) { // it cannot tell which receipt is its latest
			p.gap = some(p.now + 1)
		}
	}
	p.begin(only(p.now+1)-1, right, false)
}

// yields reports whether a letter gives way to one whose term has no order with its own. Those of the stretch that has just
// ended are surely the latest. Of the others, the higher term's go, unless one of the lower has left.
func (s *state) yields(l uint8) bool {
	x := &s.letters[l]
	p := &s.senders[x.from]
	return x.inherited && s.inLog(x.from).where(func(o uint8) bool {
		y := &s.letters[o]
		return p.unordered(x.term, y.term) && (!y.inherited || y.status != waiting || s.number(l) < s.number(o))
	}) != 0
}

func (m *model) senderImageSteps() {
	switch p, who := &m.from.senders[0], senderNames[0]; {
	case !m.with(senderImage):
	case p.imaged == noImage:
		m.step(who, "is saved as an image", noNumber, perhaps, func(s *state) {
			for l := range s.of(0).each() {
				s.senders[0].image[l] = s.letters[l].note
			}
			s.senders[0].imaged = imageTaken
		})
	case p.imaged == imageTaken:
		m.step(who, "goes back to its image, and no friend in reach knows better", noNumber, perhaps, func(s *state) {
			for l := range s.of(0).each() {
				if x := &s.letters[l]; p.image[l].status == absent {
					x.where = gone
				} else {
					x.note, x.replies = p.image[l], replies{} // promises.md has a limit for packets that outlast a restore
				}
			}
			s.restart(0)
			s.senders[0].image, s.senders[0].imaged = [maxLetters]note{}, onImage
		})
	}
}

package floodmodel

func (p *sender) halfOpen() bool { return p.own != 0 }

// claim is what a sender can say of its earlier letters, in a request for that era. A whole node needs none.
func (m *model) claim(s *state, sender, era uint8) (c claim) {
	p := &s.senders[sender]
	if !s.terms[era].half && (m.has(newEra) || s.phase != halfOpen) || p.release == earlier || p.halfOpen() && m.has(halfOpenClaimsNothing) || m.lacksLast(s, sender) || m.holdsRepeat(s, sender) {
		return claim{}
	}
	var receipts, positioned set
	for l := range s.inLog(sender).each() {
		switch x := &s.letters[l]; {
		case x.status == left && x.era != era && m.has(settleFirst): // its receipt may yet come
			return claim{}
		case x.status == abandoned:
			c.abandoned |= only(l)
		case x.status == delivered && x.positioned:
			positioned |= only(x.receipt.value())
		case x.status == delivered && m.has(claimNeedsPosition):
			receipts |= only(x.receipt.value())
		}
	}
	if c.last = s.highest(receipts | positioned); c.last != none {
		if !positioned.has(c.last.value()) {
			return claim{}
		}
		c.abandoned = c.abandoned.where(func(l uint8) bool { return s.number(l) > s.number(c.last.value()) })
	}
	c.made = true
	return c
}

// lacksLast reports whether a sender has lost history, and no letter that it has accepted since is delivered.
func (m *model) lacksLast(s *state, sender uint8) bool {
	return m.has(gapClaimsNothing) && s.senders[sender].gap != none && (s.deliveredSinceGap(sender) == 0 || !m.has(receiptSinceGap))
}

// deliveredSinceGap goes by the last that each receipt names, as a repeat is called delivered for its first try.
func (s *state) deliveredSinceGap(sender uint8) set {
	return s.inLog(sender).where(func(l uint8) bool {
		x := &s.letters[l]
		return x.status == delivered && x.receipt != none && s.letters[x.receipt.value()].term >= s.senders[sender].gap.value()
	})
}

// holdsRepeat reports whether such a sender has a letter whose key may be among what it has lost.
func (m *model) holdsRepeat(s *state, sender uint8) bool {
	unproved := s.inLog(sender).where(func(l uint8) bool { return s.letters[l].status == waiting && !s.letters[l].firstTry })
	return m.has(onlyFirstTries) && m.with(keys) && s.senders[sender].gap != none && unproved != 0
}

// inLine returns a sender's letters that later ones wait for.
func (s *state) inLine(sender uint8) set {
	return s.inLog(sender).where(func(l uint8) bool {
		x := &s.letters[l]
		return x.status.pending() && !x.cancelled && !x.outrun
	})
}

func (s *state) before(l uint8) set {
	return s.inLine(s.letters[l].from).where(func(o uint8) bool { return s.number(o) < s.number(l) })
}

// heldUpBy returns the noted letters that a half-open sender lacks, unless the destination's last shows that they have arrived.
func (s *state) heldUpBy(sender uint8) set {
	return s.of(sender).where(func(l uint8) bool {
		x, last := &s.letters[l], s.last(sender)
		return x.where == hidden && x.noted && !x.cancelled && x.status.pending() && (last == none || s.number(last.value()) < s.number(l))
	})
}

// request sends a letter's question, its body again, or its cancel.
func (m *model) request(s *state, l uint8) {
	x := &s.letters[l]
	if x.where != atHand || !x.status.pending() {
		return
	}
	if era := s.era(); x.status == waiting && m.tellsEra(s, x.from, m.claim(s, x.from, era)) {
		x.answered |= only(era)
	}
	switch {
	case s.heldUpBy(x.from) != 0 && m.has(waitsForNoted): // a refusal of a later letter would pass the old one too
	case x.cancelled && x.status == left:
		x.cancels |= only(x.era)
	case x.cancelled:
		x.cancels |= x.answered
	case x.status == left && !x.outrun:
		x.after, x.offered = x.after&s.before(l), s.offered
	}
}

func (m *model) senderSteps(sender uint8) {
	s := m.from
	m.offerSteps(sender)
	m.senderFaults(sender)
	for l := range s.of(sender).each() {
		switch x := &s.letters[l]; {
		case !x.status.pending() || x.where == gone:
		case x.where == atHand:
			m.leaveSteps(l)
			m.hearSteps(l)
		case x.status == waiting && s.phase == whole && !m.has(freezeOld):
			m.step(senderNames[sender], "finds letter %d and no cancel of it, and sends it", l, perhaps, func(s *state) { m.leave(s, l, s.era()) })
		}
	}
}

func (m *model) offerSteps(sender uint8) {
	s, who := m.from, senderNames[sender]
	l := s.offered
	if l == m.letters || sender > 0 && l == 0 && !m.with(earlierSender|senderImage) && m.senderLosses == 0 { // else the senders are alike
		return
	}
	accept := func(text string, n, id uint8) {
		m.step(who, text, n, perhaps, func(s *state) {
			s.letters[l] = letter{from: sender, id: id, note: note{status: waiting, term: s.senders[sender].now, firstTry: id == l}, losses: s.spent.losses}
			s.offered++
		})
	}
	accept("accepts letter", l, l)
	if s.senders[sender].halfOpen() && m.has(keyIsNew) { // a key whose first try it lacks has an older stamp
		return
	}
	for first := range s.of(sender).each() {
		if m.with(keys) && s.letters[first].id == first && s.twins(first)&s.inLog(sender) == 0 {
			accept("accepts the key of letter %d again, as the next letter", first, first)
		}
	}
}

func (m *model) leaveSteps(l uint8) {
	s := m.from
	x, who := &s.letters[l], senderNames[s.letters[l].from]
	if !x.cancelled && s.spent.cancels < m.cancels {
		m.step(who, "has a cancel or a deadline for letter", l, perhaps, func(s *state) {
			s.letters[l].cancelled, s.letters[l].withdrawn = true, !x.everLeft
			s.spent.cancels++
		})
	}
	if !s.inLine(x.from).has(l) {
		return
	}
	if m.with(waitingNotes) && !x.noted {
		m.step(who, "tells every friend of letter", l, perhaps, func(s *state) { s.letters[l].noted = true })
	}
	m.hearLast(l)
	if s.heldUpBy(x.from) != 0 && m.has(waitsForNoted) {
		return
	}
	if x.status != waiting || s.before(l).where(func(o uint8) bool { return s.letters[o].status == waiting }) != 0 {
		return
	}
	for era := range s.now + 1 {
		switch claimed := !s.terms[era].half || m.claim(s, x.from, era).made || !m.has(needsClaim) || !m.has(silentToOthers); {
		case s.terms[era].era != era || !claimed:
		case x.answered.has(era):
			m.step(who, leaves[era], l, era == s.era(), func(s *state) { m.leave(s, l, era) })
		case m.with(couriers):
			m.step(who, leavesUnasked[era], l, perhaps, func(s *state) { m.leave(s, l, era) })
		}
	}
}

var leaves, leavesUnasked = inEachEra("sends letter %d"), inEachEra("gives a courier letter %d")

func inEachEra(text string) (texts [maxTerms]string) {
	for era := range texts {
		texts[era] = text + " for era " + string(rune('0'+era))
	}
	return texts
}

func (m *model) leave(s *state, l, era uint8) {
	x := &s.letters[l]
	x.sentTo, x.claim, x.after, x.offered = some(era), m.claim(s, x.from, era), s.before(l), s.offered
	x.status, x.era, x.answered, x.everLeft = left, era, 0, true
	if !m.has(holdOldest) {
		for o := range (s.of(x.from) &^ s.inLog(x.from)).each() {
			s.letters[o].released = true
		}
	}
}

// hearLast is for a letter that the destination lacks, and whose number is below its last.
func (m *model) hearLast(l uint8) {
	s := m.from
	x, last := &s.letters[l], s.last(s.letters[l].from)
	if s.phase == closed || last == none || s.number(last.value()) < s.number(l) || s.verdicts()&s.twins(l) != 0 || !m.has(raiseNumbers) {
		return
	}
	if x.inherited {
		m.step(senderNames[x.from], "hears that a later letter has passed letter", l, due, func(s *state) { s.letters[l].outrun = true })
		return
	}
	m.step(senderNames[x.from], "hears of a higher last, and gives new numbers to letter %d and those after it", l, due, func(s *state) {
		p := &s.senders[x.from]
		if theirs := s.letters[last.value()].term; !p.upTo(p.now).has(theirs) {
			p.begin(only(p.now)|only(theirs), slow, p.halfOpen())
		}
		for o := range (s.inLine(x.from) &^ s.takenIn(anyTerm)).each() {
			if y := &s.letters[o]; !y.inherited {
				y.term = p.now
			}
		}
	})
}

func (m *model) hearSteps(l uint8) {
	s := m.from
	x, p, who, now := &s.letters[l], &s.senders[s.letters[l].from], senderNames[s.letters[l].from], m.answer(s, l)
	settle := func(text string, st status, isDue bool) {
		m.step(who, text, l, isDue, func(s *state) {
			n := &s.letters[l]
			if n.status = st; st == delivered {
				n.receipt, n.positioned = x.replies.taken, p.release == current
			}
			m.judgeOutcome(s, l)
		})
	}
	if x.replies.taken != none {
		settle("hears that letter %d is delivered", delivered, now.taken != none)
	}
	if x.replies.refused {
		settle("hears that letter %d is expired", expired, now.refused)
	}
	if x.replies.unknown || x.replies.back && p.release == earlier {
		settle("hears that letter %d is unknown", unknown, now.unknown || now.back)
	} else if x.replies.back {
		m.step(who, "hears that its era never took letter %d, and takes it back", l, now.back, func(s *state) {
			s.letters[l].status, s.letters[l].post = waiting, post{}
		})
	}
	// On an image, a letter of an earlier boot may have had its receipt in the lost branch.
	stranded := x.status == left && s.phase == halfOpen && x.era != s.era() && p.release == current
	if stranded && (!x.earlierBoot || !m.has(abandonOwnBoot)) && m.has(abandon) {
		settle("abandons letter %d, which is then unknown", abandoned, s.inLine(x.from)>>l>>1 != 0)
	}
}

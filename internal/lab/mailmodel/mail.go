package mailmodel

import "slices"

// number orders a sender's letters: by term, by place in the log, and then by boot, of which the later loses.
func (m *model) number(s *state, l uint8) int {
	e, b := &s.ends[src], s.letters[l].batch
	if m.without(termInNumber) {
		return e.index(b)
	}
	return (e.rank(e.batches[b].term)*maxBatches+e.index(b))*maxLetters + maxLetters - 1 - int(l)
}

func (m *model) atMost(s *state, a, b uint8) bool { return m.number(s, a) <= m.number(s, b) }

// higher returns the letter with the higher number. Either may be none.
func (m *model) higher(s *state, a, b uint8) uint8 {
	if a == none || b != none && m.atMost(s, a, b) {
		return b
	}
	return a
}

func (m *model) id(s *state, l uint8) uint8 {
	if m.keyed {
		return s.letters[l].key
	}
	return l
}

// find returns the argument of the first such batch.
func (e *end) find(in set, o op, l uint8) (uint8, bool) {
	for b := range e.nBatches {
		if x := &e.batches[b]; x.op == o && x.letter == l && in.has(b) {
			return x.arg, true
		}
	}
	return 0, false
}

func (s *state) unsettled(l uint8) bool {
	e := &s.ends[src]
	if !e.log.has(s.letters[l].batch) || s.repeated(l) {
		return false
	}
	_, settled := e.find(e.log, opResult, l)
	return !settled
}

// eraOf returns the era that was last written for a letter. One that has none, and may have left, has the first.
func (m *model) eraOf(s *state, l uint8) (uint8, bool) {
	e := &s.ends[src]
	for b := e.nBatches; b > 0; b-- {
		if x := &e.batches[b-1]; x.op == opBind && x.letter == l && e.log.has(b-1) {
			return x.arg, true
		}
	}
	made := e.batches[s.letters[l].batch]
	if made.arg != 0 {
		return made.arg - 1, true
	}
	return 0, m.mayHaveLeft(e, s.letters[l].batch)
}

// sending returns the era that the sender's requests for a letter now name, and the request with its body, if one goes.
func (m *model) sending(s *state, l uint8) (era uint8, body uint32, ok bool) {
	e := &s.ends[src]
	if e.phase != open || !s.unsettled(l) {
		return 0, 0, false
	}
	era, ok = m.eraOf(s, l)
	if !ok {
		return 0, 0, false
	}
	if m.without(eraNeverChanges) {
		era = s.ends[dst].terms[s.ends[dst].term].era
	}
	if m.sendsNoBody(s, l) || !m.mayLeave(s, l) {
		return era, 0, true
	}
	return era, request(m.previous(s, l, era), era), true
}

func (m *model) sendsNoBody(s *state, l uint8) bool {
	return s.letters[l].bar || s.stopped(l) || s.lapsed(l) || s.outrun(l) && !m.without(staysOutrun) || m.cancelled(s, l)
}

func (s *state) stopped(l uint8) bool {
	_, is := s.ends[src].find(s.ends[src].log, opStop, l)
	return is
}

// previous is the higher of the last that the sender has heard in that era, and the nearest earlier letter that has no answer.
func (m *model) previous(s *state, l, era uint8) uint8 {
	e, prev := &s.ends[src], uint8(none)
	if s.heard[era] != 0 {
		prev = s.heard[era] - 1
	}
	for b := range e.nBatches {
		if x := &e.batches[b]; e.log.has(b) && x.last != 0 && !m.without(rememberLast) {
			if its, _ := m.eraOf(s, x.letter); its == era {
				prev = m.higher(s, prev, x.last-1)
			}
		}
	}
	for p := range s.nLetters {
		if s.unsettled(p) && !s.letters[p].bar && !s.lapsed(p) && !s.outrun(p) && !m.atMost(s, l, p) && (!s.stopped(p) || m.without(stopFreesLater)) && !m.without(namePrevious) {
			prev = m.higher(s, prev, p)
		}
	}
	return prev
}

// last returns the highest letter that those records of the destination have taken, or none.
func (m *model) last(s *state, in set) uint8 {
	e, last := &s.ends[dst], uint8(none)
	for b := range e.nBatches {
		if x := &e.batches[b]; in.has(b) && x.op == opTake {
			last = m.higher(s, last, x.letter)
		} else if in.has(b) && x.last != 0 {
			last = m.higher(s, last, x.last-1)
		}
	}
	return last
}

// acknowledged reports whether those records have an acknowledgement that reaches a letter.
func (m *model) acknowledged(s *state, in set, l uint8) bool {
	e := &s.ends[dst]
	for b := range e.nBatches {
		if x := &e.batches[b]; in.has(b) && x.op == opAck && m.atMost(s, l, x.letter) && (!m.frees || l == x.letter || m.without(freeOnlyThat)) && m.reaches(e, b, l) {
			return true
		}
	}
	return false
}

// reaches reports whether the log can tell that an acknowledgement came after a letter's entry. It cannot once the record of
// its term is lost, unless the acknowledgement names that entry. The code also has a position in the entry's own
// term, but not past a hole or in a full cursor.
func (m *model) reaches(e *end, ack, l uint8) bool {
	x := &e.batches[ack]
	if !m.termless || x.term == e.term || e.terms[e.term].follows&(1<<x.term) != 0 {
		return true
	}
	for b := range ack {
		if y := &e.batches[b]; y.op == opTake && y.letter == l && x.before.has(b) {
			return y.term == x.term || !m.without(strikeOldEntries)
		}
	}
	return false
}

// recorded returns the verdict that those records of the destination hold on a letter, if any.
func (m *model) recorded(s *state, in set, l uint8) (r reply) {
	e := &s.ends[dst]
	for b := range e.nBatches {
		x := &e.batches[b]
		if !in.has(b) || x.op != opTake && x.op != opRefuse || m.outweighed(s, in, x, l) {
			continue
		}
		// After new keys only a body shows a repeat's id, unless its cancel has a fingerprint.
		compared := s.letters[l].sent != 0 || !m.uncompared
		idShown := !m.without(rememberIds) && compared && (s.letters[l].sent != 0 || !m.without(cancelNamesID))
		if m.number(s, x.letter) != m.number(s, l) && (m.id(s, x.letter) != m.id(s, l) || !idShown) {
			continue
		}
		this := reply{taken, x.letter}
		if x.op == opRefuse {
			this = reply{stopped, 0}
			if e.terms[x.term].era != e.terms[e.term].era && !m.asks && !m.without(refusalInItsEra) || !compared && !m.without(uncomparedIsUnknown) {
				this.verdict = unknown
			} else if m.everywhere(dst, e, b) || m.without(refusalEverywhere) {
				this.verdict = refused
			}
		}
		if r.verdict != 0 && (r.verdict == taken) != (this.verdict == taken) && !m.without(twoVerdictsAtDestination) {
			return reply{unknown, 0}
		}
		r = this
	}
	return r
}

// deleted reports whether the destination may have deleted its verdict on a letter.
func (m *model) deleted(s *state, in set, l uint8) bool {
	through := m.settledThrough(s, in)
	return through != none && m.atMost(s, l, through)
}

// answer returns what the destination now says to any request that names one of those eras.
func (m *model) answer(s *state, l, eras uint8) reply {
	e := &s.ends[dst]
	if e.phase != open || eras == 0 {
		return reply{}
	}
	all := e.records(e.log)
	if m.forgets && m.deleted(s, all, l) {
		return m.answerForgotten(s, l)
	}
	if m.refusedLate(s, l) && !m.without(receiptOutweighsRefusal) {
		return reply{unknown, 0}
	}
	if r := m.recorded(s, all, l); r.verdict != 0 {
		if r.verdict == taken && m.without(receiptWhenSafe) {
			return r
		}
		if r.verdict == stopped && m.without(refusalWhenSafe) {
			return reply{refused, 0}
		}
		safe := e.records(m.safe(dst, e))
		if r.verdict == taken && m.noRoom && !m.acknowledged(s, all, r.as) && !m.without(receiptWhenCopied) {
			safe &= m.copied(dst, e)
		}
		if acked := r.verdict == taken && m.acknowledged(s, all, r.as); m.blanks && !acked && !m.without(finalWhenMarked) {
			safe &= m.marked(e)
		}
		return m.recorded(s, safe, l)
	}
	other := eras&^(1<<e.terms[e.term].era) != 0
	if m.deleted(s, all, l) || other && !m.asks || m.hasOldBlank(s, l) && !m.awaitsBody(s, l) {
		return reply{unknown, 0}
	}
	if other {
		return reply{elsewhere, 0}
	}
	if s.letters[l].bar && m.without(barIsWritten) {
		return reply{refused, 0}
	}
	return reply{}
}

// transmit sends all that may be sent. Nothing has to arrive, so that loses no behaviour.
func (m *model) transmit(s *state) {
	for i := range s.ends {
		m.post(i, &s.ends[i])
	}
	m.reportSettled(s)
	done := s.ends[src].retired || m.ends[src].losses == 0 // the sender's log only grows, so old answers can be forgotten
	for l := range s.nLetters {
		x := &s.letters[l]
		if era, body, ok := m.sending(s, l); ok {
			x.sent |= body
			x.cancels |= 1 << era
		}
		m.askAbout(s, l)
		m.escort(s, l)
		m.reportMissing(s, l)
		x.lateNo = x.lateNo || m.refusedLate(s, l)
		era := uint8(1) << s.ends[dst].terms[s.ends[dst].term].era
		if done && !s.unsettled(l) {
			x.replies, x.answered, x.over, x.refusedIn = 0, 0, 0, 0
		} else if r := m.answer(s, l, x.cancels); r.verdict == elsewhere {
			x.over |= x.cancels &^ era
		} else if r.verdict != 0 {
			if x.replies |= r.bit(); m.asks && (r.verdict == refused || r.verdict == stopped) {
				x.refusedIn |= era
			}
			if to := &s.ends[dst]; m.forgets && m.deleted(s, to.records(to.log), l) { // to a request from before it was stopped
				x.replies |= reply{forgotten, 0}.bit()
			}
			if r.verdict == refused && (m.stops || m.ends[dst].friends > 1) { // it was first at one friend only
				x.replies |= reply{stopped, 0}.bit()
			}
		}
	}
	if e := &s.ends[dst]; e.phase == open {
		if last := m.last(s, e.records(m.safe(dst, e))); last != none {
			s.lasts |= request(last, e.terms[e.term].era)
		}
	}
	idle := done && (s.nLetters == maxLetters || !m.keyed && s.nLetters == m.messages)
	for l := range s.nLetters {
		idle = idle && (!s.unsettled(l) || s.stopped(l))
	}
	if idle {
		s.lasts, s.heard = 0, [maxTerms]uint8{}
	}
}

func (m *model) sender() {
	s := m.from
	e := &s.ends[src]
	if e.phase != open {
		return
	}
	var offered, known uint8
	for l := range s.nLetters {
		offered |= 1 << s.letters[l].key
		if e.log.has(s.letters[l].batch) && !s.letters[l].bar {
			known |= 1 << s.letters[l].key
		}
	}
	// A client offers its messages in order, and may repeat a keyed one at any time.
	for key := range m.messages {
		repeat := offered&(1<<key) != 0
		if s.nLetters == maxLetters || known&(1<<key) != 0 || repeat && !m.keyed || !repeat && offered != 1<<key-1 {
			continue
		}
		if m.endAlert(key); m.lookUp || m.asks {
			m.accept(key, 0)
		}
		for era := range uint8(maxTerms) {
			if s.ends[dst].eras&(1<<era) != 0 && !m.asks { // a cached record may be of any age
				m.accept(key, era+1)
			}
		}
	}
	for l := range s.nLetters {
		if !s.unsettled(l) {
			continue
		}
		if _, bound := m.eraOf(s, l); !bound && !s.letters[l].bar {
			m.bind(l)
			if m.without(onlyDestinationExpires) {
				m.begin().ends[src].write(opResult, l, refused)
				m.finish("expires, as it never left, letter", src, -1, l, false)
			}
		}
		m.hearAnswers(l)
		m.concludeNoted(l)
		m.hearLateRefusal(l)
		m.keepReceipts(l)
		m.lapse(l)
		m.outrun(l)
	}
	m.hearLast()
}

func (m *model) hearAnswers(l uint8) {
	s := m.from
	var now reply
	if era, _, ok := m.sending(s, l); ok {
		now = m.answer(s, l, 1<<era)
	} else if to := &s.ends[dst]; m.asks {
		now = m.answer(s, l, 1<<to.terms[to.term].era)
	}
	m.hearElsewhere(l, now.verdict == elsewhere)
	for _, r := range [...]reply{{taken, 0}, {taken, 1}, {taken, 2}, {refused, 0}, {unknown, 0}, {stopped, 0}, {forgotten, 0}} {
		if s.letters[l].replies&r.bit() == 0 || r.verdict == forgotten && s.stopped(l) && !m.without(showRefusal) {
			continue
		}
		if (r.verdict == refused || r.verdict == stopped) && !m.refusalCounts(s, l) {
			if now == r { // it is of a later era
				m.begin().ends[src].write(opResult, l, unknown)
				m.finish("hears of a refusal in another era, and gives up letter", src, -1, l, true)
			}
			continue
		}
		if r.verdict == stopped {
			// To save states, it is left out where it can free no later letter and can meet no second verdict.
			if final := l == maxLetters-1 || (!m.keyed || m.ends[src].losses == 0) && l == m.messages-1; !s.stopped(l) && (m.unnoticed || !final) {
				m.hearStopped(l, now == r)
			}
			continue
		}
		v := r.verdict
		if v == forgotten || v == taken && s.stopped(l) && !m.without(twoVerdictsAtSender) {
			v = unknown
		}
		if m.noteVerdict(l, v, now == r) {
			continue
		}
		x := m.begin().ends[src].write(opResult, l, v)
		if m.next.letters[l].insured = m.insures(l) && m.firstVerdict(l); v == taken {
			x.last = r.as + 1
		}
		what := [...]string{taken: "hears 'taken' of letter", refused: "hears 'refused' of letter", unknown: "hears 'unknown' of letter", forgotten: "hears 'forgotten' of letter"}
		m.finish(what[r.verdict], src, -1, l, now == r)
	}
}

// hearLast lets the sender hear any last that the destination has ever told. To save states, it does so only when
// that is a sign or changes a request. To hear it later only sends more old requests.
func (m *model) hearLast() {
	s := m.from
	e, to := &s.ends[src], &s.ends[dst]
	for l := range s.nLetters {
		era, body, _ := m.sending(s, l)
		if body == 0 {
			continue
		}
		for last := range s.nLetters {
			if s.lasts&request(last, era) == 0 {
				continue
			}
			due := to.phase == open && to.terms[to.term].era == era && m.last(s, to.records(m.safe(dst, to))) == last
			if b := s.letters[last].batch; !e.log.has(b) && e.rank(e.batches[b].term) >= e.rank(e.term) {
				m.begin()
				m.boot(src, true)
				m.finish("hears of a last that it lacks, letter", src, -1, last, due)
			} else if prev := m.previous(s, l, era); last != l && last != prev && m.higher(s, prev, last) == last {
				m.begin().heard[era] = last + 1
				m.finish("hears that last is letter", src, -1, last, due)
			}
		}
	}
}

func (m *model) accept(key, era uint8) {
	n := m.begin()
	l := n.nLetters
	n.nLetters++
	n.letters[l] = letter{key: key, batch: n.ends[src].nBatches}
	if m.ownBoot {
		n.ends[src].fresh |= 1 << n.ends[src].nBatches
	}
	n.ends[src].write(opAccept, l, era)
	what := "writes and sends letter"
	if era == 0 {
		what = "writes letter"
	}
	for p := range l {
		if n.letters[p].key == key {
			what, n.letters[l].early = "writes a repeat of an offer as letter", n.letters[l].early || n.letters[p].early
		}
	}
	m.finish(what, src, -1, l, false)
}

func (e *end) hasRefused() bool {
	return slices.ContainsFunc(e.batches[:], func(b batch) bool { return b.op == opRefuse })
}

func (m *model) destination() {
	s := m.from
	e := &s.ends[dst]
	if e.phase != open {
		return
	}
	all, era := e.records(e.log), e.terms[e.term].era
	asked := len(m.friendsOf(dst, e)) == 0 || m.without(askBeforeVerdict)
	for _, fr := range m.friendsOf(dst, e) {
		asked = asked || !fr.removed && !fr.unasked
	}
	last := m.last(s, all)
	for l := range s.nLetters {
		if !asked && !(m.mute && s.letters[l].blank != 0) || m.recorded(s, all, l).verdict != 0 || m.deleted(s, all, l) {
			continue
		}
		if m.takeAgain(l, last); m.hasOldBlank(s, l) {
			m.refuseLate(l, era)
			continue
		}
		inTurn := request(last, era)
		for prev := range uint8(none + 1) {
			if m.without(previousIsLast) && m.higher(s, prev, last) == last ||
				m.without(previousIsTaken) && prev != none && m.recorded(s, all, prev).verdict != 0 {
				inTurn |= request(prev, era)
			}
		}
		named, body, sending := m.sending(s, l)
		above := last == none || !m.atMost(s, l, last)
		if s.letters[l].sent&inTurn != 0 && (above || m.without(risingNumbers)) && !m.barred(s, all, l) {
			m.writeVerdict(opTake, "takes letter", l, inTurn&body != 0)
		}
		if x := &s.letters[l]; x.cancels&(1<<era) != 0 && x.bar {
			m.writeVerdict(opRefuse, "writes bar", l, true)
		} else if x.cancels&(1<<era) != 0 && !m.noCancel {
			// Only a rollback that went unnoticed, or lost history, excuses a letter that can do nothing but fail.
			excused := s.ends[src].fooled || s.ends[src].forgot || e.fooled || e.forgot
			// So does a deadline, even if the sender has lost its record of that, or of giving the letter up.
			excused = excused || m.late && s.ends[src].losses > 0 || m.lapses || m.asks && s.ends[src].losses > 0 && era != 0
			if due := excused && sending && named == era && (body == 0 || !above); due || !m.patient || m.oneCancel && !e.hasRefused() {
				m.writeVerdict(opRefuse, "gets a cancel, and refuses letter", l, due)
			}
		}
	}
	m.witness()
	if m.acks {
		for rest := m.listed(s); rest != 0; {
			b := e.first(rest)
			rest &^= 1 << b
			if l := e.batches[b].letter; !m.acknowledged(s, all, l) {
				m.begin().ends[dst].write(opAck, l, 0)
				m.finish("writes the acknowledgement of letter", dst, -1, l, false)
				if !m.frees {
					break
				}
			}
		}
	}
}

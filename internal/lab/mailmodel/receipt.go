package mailmodel

import "slices"

// In runs with receipts a letter's receipt is kept with the letter. Only in blind.go can the sender lose it.
//
// With a blank one, the destination's friends may write nothing for a while. With one for an entry, the letter can be
// taken again after a loss.

// mayBeBlank lets a letter that is being bound have a blank receipt.
func (m *model) mayBeBlank(l, era uint8) {
	if to := &m.from.ends[dst]; m.blanks && to.phase == open && era == to.terms[to.term].era && (!m.mute || to.friends[0].unasked) {
		n := m.begin()
		n.ends[src].write(opBind, l, era)
		n.letters[l].blank = to.term + 1
		m.finish("writes an era and a blank receipt for letter", src, -1, l, false)
	}
}

// keepReceipts is what the sender does with a letter that has left.
func (m *model) keepReceipts(l uint8) {
	s := m.from
	x, to := &s.letters[l], &s.ends[dst]
	if to.phase != open || x.sent == 0 {
		return
	}
	if m.lateBlanks && x.blank == 0 {
		n := &m.begin().letters[l]
		n.blank, n.bare = to.term+1, true
		m.finish("writes a blank receipt only now for letter", src, -1, l, false)
	}
	if m.termInMemory(to) && m.justBefore(to, x.receipt) && x.renewed != to.term+1 && (x.renewed == 0 || m.without(renewOnce)) {
		m.begin().letters[l].renewed = to.term + 1
		m.finish("keeps the renewed receipt of letter", src, -1, l, false)
	}
	uncopied := m.safe(dst, to) &^ m.copied(dst, to)
	for b := range to.nBatches {
		if y := &to.batches[b]; m.receipts && x.receipt == 0 && uncopied.has(b) && y.op == opTake && y.letter == l {
			m.begin().letters[l].receipt = b + 1
			m.finish("hears 'uncopied', and keeps the receipt of letter", src, -1, l, false)
		}
	}
}

// hasOldBlank reports whether every request for a letter shows a blank receipt from before a catch-up, or counts as that.
func (m *model) hasOldBlank(s *state, l uint8) bool {
	x := &s.letters[l]
	if m.orphans && x.blank != 0 && !s.ends[dst].blindSince(x.blank-1) { // only such runs tell which catch-ups are blind
		return false
	}
	return x.blank != 0 && x.blank-1 != s.ends[dst].term && !m.bareCounts(x) && (!x.orphan || m.mayHaveTaken(s, l)) && !m.without(oldBlankIsUnknown)
}

// witness lets the destination's next batch become safe with no friend.
func (m *model) witness() {
	m.pass()
	e := &m.from.ends[dst]
	b := e.first(e.log &^ m.safe(dst, e))
	if !m.blanks || b == nothing || m.orphans && !m.mayActAlone(dst, e) {
		return
	}
	if x := &e.batches[b]; x.op != opTake || m.from.letters[x.letter].blank != 0 || m.without(takeOnlyWithBlank) {
		n := &m.begin().ends[dst]
		n.witnessed, n.noted = n.witnessed|1<<b, n.noted|1<<b
		m.finish("has no friend that can write, and counts as safe batch", dst, -1, b, false)
	}
}

// marked is the part of the destination's log that would be safe with no receipts.
func (m *model) marked(e *end) set {
	without := *e
	without.witnessed = 0
	return m.safe(dst, &without)
}

// takeAgain is for a letter whose entry was lost in the term before this one. Earlier ones that are not settled go first.
func (m *model) takeAgain(l, last uint8) {
	s := m.from
	e, receipt := &s.ends[dst], s.letters[l].receipt
	renewed := s.letters[l].renewed
	if !m.justBefore(e, receipt) || renewed != e.term+1 && (renewed != 0 || m.termInMemory(e) && !m.without(againWhenStored)) {
		return
	}
	inTurn := last == none || !m.atMost(s, l, last)
	for p := range l {
		inTurn = inTurn && (!s.unsettled(p) || m.recorded(s, e.records(e.log), p).verdict != 0)
	}
	if inTurn || m.without(againInTurn) {
		m.begin().ends[dst].write(opTake, l, 0).alias = receipt
		m.finish("takes again letter", dst, -1, l, false)
	}
}

// hadAlias reports whether a reader had passed an entry's old key before the catch-up.
func (m *model) hadAlias(e *end, r reader, b uint8) bool {
	alias := e.batches[b].alias
	if m.memoryTerms && r.before != 0 && e.terms[e.term].follows&(1<<e.batches[r.before-1].term) == 0 {
		return false // nothing says what a forgotten term had
	}
	return alias != 0 && r.before != 0 && e.place(alias-1) <= e.place(r.before-1) && !m.without(cursorPassesAlias)
}

// justBefore reports whether a receipt is for an entry of the term that the present one follows.
func (m *model) justBefore(e *end, receipt uint8) bool {
	if receipt == 0 {
		return false
	}
	its, now := e.batches[receipt-1].term, &e.terms[e.term]
	if m.memoryTerms {
		return now.follows>>its == 1
	}
	return e.terms[its].count+1 == now.count
}

// keepInMemory has a friend agree to a term that it may store later, or never. That term begins no era, and keeps only
// what the friend holds.
func (m *model) keepInMemory(i, f int, t uint8) {
	e := &m.from.ends[i]
	if fr := &e.friends[f]; m.memoryTerms && e.phase == proposing && e.proposal == t && !fr.agreed && e.terms[t].era != t && fr.held.covers(e.terms[t].kept) {
		m.begin().ends[i].friends[f].agreed = true
		m.finish("cannot write, and has only in memory term", i, f, t, false)
	}
}

func (m *model) termInMemory(e *end) bool {
	friends := m.friendsOf(dst, e)
	return m.memoryTerms && len(friends) > 0 && !slices.ContainsFunc(friends, func(f friend) bool { return f.term == e.term })
}

// awaitsBody reports whether the destination says nothing of a letter, as it will take that again. Other runs let it give
// the letter up at any time, as it does on a cancel.
func (m *model) awaitsBody(s *state, l uint8) bool {
	e := &s.ends[dst]
	if renewed := s.letters[l].renewed; renewed != 0 && renewed != e.term+1 {
		return false
	}
	return m.memoryTerms && m.patient && m.justBefore(e, s.letters[l].receipt) && !(m.termInMemory(e) && m.without(waitToTakeAgain))
}

// refuseLate is for a cancel that shows no receipt, as it left before its letter had one.
func (m *model) refuseLate(l, era uint8) {
	if m.lateCancels && m.from.letters[l].cancels&(1<<era) != 0 {
		m.writeVerdict(opRefuse, "gets a cancel from before the receipt, and refuses letter", l, false)
	}
}

// refusedLate reports whether a letter has a safe refusal from a later term than its receipt.
func (m *model) refusedLate(s *state, l uint8) bool {
	e := &s.ends[dst]
	if !m.lateCancels || e.phase != open || !m.hasOldBlank(s, l) {
		return false
	}
	for b := range e.nBatches {
		if x := &e.batches[b]; x.op == opRefuse && x.letter == l && e.rank(x.term) > e.rank(s.letters[l].blank-1) && m.safe(dst, e).has(b) {
			return true
		}
	}
	return false
}

// hearLateRefusal is for the answer to such a cancel. The destination knew of no receipt, so only the sender can compare the terms.
func (m *model) hearLateRefusal(l uint8) {
	if !m.from.letters[l].lateNo {
		return
	}
	v := unknown
	if m.without(refusalNamesTerm) {
		v = refused
	}
	m.begin().ends[src].write(opResult, l, v)
	m.finish("hears the answer to the late cancel of letter", src, -1, l, false)
}

package mailmodel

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
	return x.blank != 0 && x.blank-1 != s.ends[dst].term && !x.bare && (!x.orphan || m.mayHaveTaken(s, l)) && !m.without(oldBlankIsUnknown)
}

// witness lets the destination's next batch become safe with no friend.
func (m *model) witness() {
	e := &m.from.ends[dst]
	b := e.first(e.log &^ m.safe(dst, e))
	if !m.blanks || b == nothing || m.orphans && !m.mayActAlone(dst, e) {
		return
	}
	if x := &e.batches[b]; x.op != opTake || m.from.letters[x.letter].blank != 0 || m.without(takeOnlyWithBlank) {
		m.begin().ends[dst].witnessed |= 1 << b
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
	if receipt == 0 || e.terms[e.batches[receipt-1].term].count+1 != e.terms[e.term].count {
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
	return alias != 0 && r.before != 0 && e.place(alias-1) <= e.place(r.before-1) && !m.without(cursorPassesAlias)
}

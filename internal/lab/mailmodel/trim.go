package mailmodel

import "math/bits"

// A log keeps the names of the batches that it has trimmed, as a real one knows them by its floor. Only records gives their contents.

// replaced returns the batches below the floors that those batches name.
func (e *end) replaced(in set) set { return e.floors(in &^ e.terms[e.term].inert) }

// floors is like replaced, but counts the trims that lay past a hole too.
func (e *end) floors(in set) (s set) {
	if e.trims == 0 {
		return 0
	}
	for b := range e.nBatches {
		if in.has(b) {
			s |= e.batches[b].floor
		}
	}
	return s
}

// records returns the records that those batches hold, each named by the batch that first had it.
func (e *end) records(in set) set {
	if e.trims == 0 {
		return in
	}
	in &^= e.replaced(in)
	s := in
	for b := range e.nBatches {
		if in.has(b) {
			s |= e.batches[b].carries
		}
	}
	return s
}

// orphans is the judge's: the records that a log lacks because the batch that wrote them again is gone.
func (e *end) orphans(log set) (s set) {
	for b := range e.nBatches {
		if x := &e.batches[b]; x.op == opTrim && e.confirmed.has(b) && !log.has(b) {
			s |= x.carries
		}
	}
	return s &^ e.records(log)
}

// settledThrough returns the highest letter through which those records have deleted verdicts, or none.
func (m *model) settledThrough(s *state, in set) uint8 {
	e, through := &s.ends[dst], uint8(none)
	for b := range e.nBatches {
		if x := &e.batches[b]; in.has(b) && x.op == opTrim && !m.without(keepSettled) {
			through = m.higher(s, through, x.arg)
		} else if in.has(b) && (x.op == opTake || x.op == opRefuse) && x.arg != 0 {
			through = m.higher(s, through, x.arg-1)
		}
	}
	return through
}

// writeVerdict takes or refuses a letter. In some runs the record holds any lower settled number that was ever sent.
func (m *model) writeVerdict(o op, what string, l uint8, due bool) {
	for settled := range uint8(none + 1) {
		if settled == 0 || m.earlyDeath && m.from.settled&(1<<(settled-1)) != 0 && !m.atMost(m.from, l, settled-1) {
			m.begin().ends[dst].write(o, l, settled)
			m.finish(what, dst, -1, l, due)
		}
	}
}

// onDisk returns the batches of a log that the node has not deleted.
func (m *model) onDisk(e *end, log set) set {
	if m.earlyDeath && !m.ownFull {
		return log &^ e.replaced(log&e.confirmed)
	}
	return log &^ e.replaced(log)
}

// trimmedUnsafe returns the batches that a full node has trimmed before they were safe. Only a mark can stand in for those.
func (m *model) trimmedUnsafe(e *end) set {
	if !m.ownFull || m.without(markCoversFloor) {
		return 0
	}
	return e.replaced(e.log) &^ e.confirmed
}

// withheld reports whether a batch is a trim that may not leave yet, as what killed its dead records is not safe.
func (m *model) withheld(e *end, b uint8) bool {
	x := &e.batches[b]
	return m.earlyDeath && x.op == opTrim && x.term == e.term && !e.confirmed.covers(x.before)
}

// stillNeeded returns the batches that a friend may not drop: it lacks the trim that carries them on, and no two others have that.
func (m *model) stillNeeded(e *end, fr *friend) (s set) {
	for b := range e.nBatches {
		holders := 0
		for _, other := range e.friends {
			if other.acked.has(b) && !other.removed {
				holders++
			}
		}
		if x := &e.batches[b]; e.log.has(b) && x.carries != 0 && !fr.acked.has(b) && holders < 2 && !m.without(dropWhenReplaced) {
			s |= x.floor
		}
	}
	return s
}

// wholeTrims is the judge's: the trims that a term keeps with all that came before them, or that an earlier one ruled on.
func (e *end) wholeTrims(t term) (s set) {
	for b := range e.nBatches {
		x := &e.batches[b]
		if t.kept.has(b) && x.op == opTrim && ((t.kept | x.floor).covers(x.before) || e.terms[x.term].count+1 < t.count) {
			s |= 1 << b
		}
	}
	return s
}

// reportSettled tells the destination that all letters up to some number have safe results.
func (m *model) reportSettled(s *state) {
	e := &s.ends[src]
	if m.forgets && e.phase != open {
		return
	}
	if !m.forgets && (m.trims == 0 || e.phase != open || s.ends[dst].trims == m.trims) {
		s.settled &= -min(m.trims-s.ends[dst].trims, 1) // it can no longer matter
		return
	}
	safe := m.safe(src, e)
	if m.without(settledWhenSafe) {
		safe = e.log
	}
	for l := range s.nLetters {
		all := e.log.has(s.letters[l].batch)
		for p := range s.nLetters {
			_, stopped := e.find(safe, opStop, p)
			if _, settled := e.find(safe, opResult, p); !settled && !(stopped && m.forgets) && e.log.has(s.letters[p].batch) && m.atMost(s, p, l) {
				all = false
			}
		}
		if all {
			s.settled |= 1 << l
		}
	}
}

// trim moves the destination's floor past any safe batch. One new batch has the floor and the records below it that are still live.
func (m *model) trim() {
	s := m.from
	e := &s.ends[dst]
	if e.phase != open || e.trims == m.trims {
		return
	}
	safe := m.safe(dst, e)
	all := e.records(safe)
	if m.earlyDeath {
		all = e.records(e.log)
	}
	if e.replaced(e.log) != e.replaced(safe) && !m.ownFull { // one trim at a time
		return
	}
	if m.ownFull {
		safe = e.log
	}
	for top := range e.nBatches {
		if !(safe &^ e.replaced(e.log)).has(top) {
			continue
		}
		floor := e.log & (2<<top - 1)
		var above set
		for b := top + 1; b < e.nBatches; b++ {
			if (e.log &^ e.replaced(e.log)).has(b) {
				above |= 1<<b | e.batches[b].carries
			}
		}
		for report := range uint8(none + 1) {
			if report != none && (s.settled&(1<<report) == 0 || m.earlyDeath) {
				continue
			}
			settled := m.higher(s, report, m.settledThrough(s, all))
			var carries set
			for rest := all &^ above; rest != 0 && !m.without(rewriteLive); rest &= rest - 1 {
				b := uint8(bits.TrailingZeros16(uint16(rest)))
				x := &e.batches[b]
				needed := x.op != opTrim && (m.keyed || settled == none || !m.atMost(s, x.letter, settled))
				switch x.op {
				case opTake:
					needed = needed || !m.acknowledged(s, all, x.letter)
				case opAck:
					needed = !m.without(keepAck) && !m.acknowledged(s, all&^(2<<b-1), x.letter)
					if _, taken := e.find(carries|all&above, opTake, x.letter); m.frees { // it lives on only as a verdict with no body
						needed = needed && taken
					}
				}
				if needed {
					carries |= 1 << b
				}
			}
			n := &m.begin().ends[dst]
			n.trims++
			if m.earlyDeath {
				settled = none
			}
			x := n.write(opTrim, none, settled)
			x.floor, x.carries = floor, carries
			// The last is a verdict like any other, so a trim says nothing of one that lies above its floor.
			if last := m.last(s, all); last != none && last == m.last(s, all&^above) && !m.without(keepLast) {
				x.last = last + 1
			}
			m.finish("writes again what is live, and moves the floor past batch", dst, -1, top, false)
		}
	}
}

// carriesUnsafe reports whether a trim past a hole has a verdict that the other kept batches lack. A full node has then
// trimmed that before it was safe.
func (m *model) carriesUnsafe(e *end, trim uint8, kept set) bool {
	for b := range e.nBatches {
		if op := e.batches[b].op; (e.batches[trim].carries &^ kept).has(b) && (op == opTake || op == opRefuse) {
			return m.ownFull && !m.without(carriedStaysUnsafe)
		}
	}
	return false
}

// noteReplaced completes a term, and judges it. A trim past a hole has replaced nothing, so a batch that is missing below
// its floor is a hole too. Only late runs keep one that turns up.
func (m *model) noteReplaced(e *end, t *term, c choice) {
	found, newest := e.found|m.onDisk(e, e.log), &e.terms[c.newest]
	if !c.kept.covers(found & e.confirmed & e.floors(newest.kept&^newest.inert)) {
		m.breaks(replacedGone)
	}
	if m.without(listAllReplaced) {
		t.unlisted = e.replaced(c.kept) &^ found
	}
}

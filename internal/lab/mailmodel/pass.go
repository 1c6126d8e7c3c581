package mailmodel

// An entry with no copy, mark or receipt holds up all later ones. These are ways round that wait, and none is built.

// pass lets an entry with a blank receipt be read, though the first that is not safe has none.
func (m *model) pass() {
	if !m.passes {
		return
	}
	s, e := m.from, &m.from.ends[dst]
	waiting := e.log &^ m.safe(dst, e) &^ e.witnessed
	first := e.first(waiting)
	if first == nothing || e.batches[first].op != opTake || s.letters[e.batches[first].letter].blank != 0 {
		return
	}
	for b := range e.nBatches {
		if x := &e.batches[b]; waiting.has(b) && x.op == opTake && s.letters[x.letter].blank != 0 {
			n := &m.begin().ends[dst]
			n.witnessed, n.noted = n.witnessed|1<<b, n.noted|1<<b
			if m.moves {
				n.write(opTake, e.batches[first].letter, first+1)
			}
			m.finish("passes an entry that has no receipt, and lists batch", dst, -1, b, false)
		}
	}
}

// withPassing adds the entries that have passed to those that are safe, and takes out those that have moved.
func (e *end) withPassing(safe set) set {
	safe |= e.witnessed & e.log
	for b := range e.nBatches {
		if x := &e.batches[b]; e.log.has(b) && x.op == opTake && x.arg != 0 {
			safe &^= 1 << (x.arg - 1)
		}
	}
	return safe
}

// stepTo moves a cursor to an entry. Those before it that are not listed become its holes.
func (m *model) stepTo(r *reader, b uint8) {
	e := &m.from.ends[dst]
	if r.holes.has(b) {
		r.holes &^= 1 << b
		return
	}
	if r.at = b + 1; !m.moves && !m.without(cursorKeepsHoles) {
		r.holes |= e.batches[b].before &^ m.listed(m.from)
	}
}

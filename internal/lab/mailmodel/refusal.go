package mailmodel

// In runs that forget, a stopped letter counts towards the settled number, and the destination forgets every verdict
// below that at once. The sender keeps the refusal, and shows it with each request.

// hearStopped writes that a letter is stopped, with any refusal that the destination may have reported.
func (m *model) hearStopped(l uint8, due bool) {
	to := &m.from.ends[dst]
	for b := range max(to.nBatches, 1) {
		if x := &to.batches[b]; !m.forgets && b == 0 || m.forgets && x.op == opRefuse && x.letter == l && to.confirmed.has(b) {
			m.begin().ends[src].write(opStop, l, b)
			m.finish("hears 'stopped' of letter", src, -1, l, due)
		}
	}
}

// answerForgotten is what the destination says of a letter whose verdicts it has forgotten.
func (m *model) answerForgotten(s *state, l uint8) reply {
	from, e := &s.ends[src], &s.ends[dst]
	b, shown := from.find(from.log, opStop, l)
	t, other := &e.terms[e.term], set(0)
	if t.own.has(b) {
		other = t.lost
	} else if t.lost.has(b) {
		other = t.own
	}
	last := m.last(s, e.records(e.log)&other)
	switch {
	case !shown || m.without(showRefusal):
		return reply{forgotten, 0}
	case e.batches[b].term == e.term && !e.log.has(b): // that is a sign, and so is what some friend holds
		return reply{}
	case e.terms[e.batches[b].term].era != t.era && !m.asks && !m.without(refusalInItsEra):
		return reply{unknown, 0}
	case last != none && m.atMost(s, l, last) && !m.without(passedElsewhere):
		return reply{unknown, 0}
	case m.everywhere(dst, e, b):
		return reply{refused, 0}
	}
	return reply{stopped, 0}
}

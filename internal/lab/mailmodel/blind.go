package mailmodel

import "slices"

// In runs with orphans, a friend may fail once. Until it is told that it is steady, its node may act with no copy or mark:
// the sender lets a letter leave on its own note, and the destination counts a letter with a blank receipt as safe.
// A catch-up that hears such a friend is blind. Mere silence, which any friend may keep at any time, lets no node act.

func (m *model) falter(i int) {
	e := &m.from.ends[i]
	for f, fr := range m.friendsOf(i, e) {
		if m.orphans && !fr.faltered {
			nf := &m.begin().ends[i].friends[f]
			nf.faltered, nf.unsteady, nf.owes = true, true, 0 // it may have restarted
			m.finish("can write nothing for a while", i, f, nothing, false)
		}
		marked := *e
		marked.witnessed = 0
		if fr.unsteady && e.phase == open && (m.safe(i, &marked) == e.log || m.without(steadyWhenCopied)) {
			m.begin().ends[i].friends[f].unsteady = false
			m.finish("is told that it is steady", i, f, nothing, false)
		}
	}
}

func (m *model) mayActAlone(i int, e *end) bool {
	return slices.ContainsFunc(m.friendsOf(i, e), func(f friend) bool { return f.unsteady }) || m.without(aloneBehindUnsteady)
}

// blindSince reports whether the end has had a catch-up after that term which was blind or in doubt.
func (e *end) blindSince(term uint8) bool {
	t := &e.terms[e.term]
	return e.rank(term) < e.rank(e.newer(t.era, t.blind))
}

// loseReceipts is called as the sender opens in a new term. A blank receipt goes with the note that had it,
// and an orphan believes no refusal from before.
func (m *model) loseReceipts(s *state) {
	e := &s.ends[src]
	for l := range s.nLetters {
		x := &s.letters[l]
		if e.blindSince(e.batches[x.batch].term) && !m.without(orphanAsksAgain) {
			x.refusedIn = 0
		}
		switch _, noted := e.find(e.log, opBind, l); {
		case noted || x.blank == 0 || !e.log.has(x.batch):
		case x.sent == 0:
			x.blank = 0
		case e.blindSince(e.batches[x.batch].term) && !m.without(orphanSaysSo):
			x.orphan = true
		default:
			x.bare = true
		}
	}
}

// mayHaveTaken is what the destination makes of an orphan. Clocks show at most that it is from the term of its lost receipt.
func (m *model) mayHaveTaken(s *state, l uint8) bool {
	e := &s.ends[dst]
	for b := range e.nBatches {
		if x := &e.batches[b]; e.log.has(b) && x.op == opTake && !e.blindSince(x.term) && !m.atMost(s, l, x.letter) {
			return false
		}
	}
	return e.blindSince(s.letters[l].blank - 1)
}

// In runs that restore, an empty disk comes with the settings of a backup, which may lack a friend.

func (m *model) restored(e *end) bool { return m.restores && e.log == 0 }

func (m *model) missFriend(i, f int) {
	n := &m.begin().ends[i]
	n.friendLosses++ // until it is heard, as in late runs
	nf := &n.friends[f]
	nf.heard, nf.waived, nf.owed, nf.witness = true, true, 0, false
	m.finish("is newer than the backup, and is not asked", i, f, nothing, false)
}

// missesNoVerdict reports whether the only doubt is for batches that a mark has called quiet. The catch-up is then blind, and keeps its era.
func (m *model) missesNoVerdict(e *end, c choice) bool {
	if !m.gists || e.doubt || !c.kept.covers(e.terms[c.newest].kept) || e.forked(c.kept, c.newest) != 0 {
		return false
	}
	judges := func(b uint8) bool { op := e.batches[b].op; return op == opTake || op == opRefuse || op == opTrim }
	missing := e.claimed
	for b := range e.nBatches {
		if c.kept.has(b) && e.batches[b].term == c.newest && judges(b) { // any other hole was never safe, unless that is claimed
			missing |= e.batches[b].before
		}
	}
	for b := range e.nBatches {
		if (missing &^ c.kept).has(b) && e.batches[b].term == c.newest && judges(b) && !m.without(quietHasNoVerdict) {
			return false
		}
	}
	return true
}

// failedUnsent reports whether a letter had failed before any loss, by a log that still has all that came before that.
func (m *model) failedUnsent(e *end, accepted uint8) bool {
	made := &e.batches[accepted]
	for b := range e.nBatches {
		x := &e.batches[b]
		if x.op == opLapse && x.letter == made.letter && x.term == made.term && e.log.has(b) {
			return e.log.covers(x.before) || m.without(wholeUpToFailure)
		}
	}
	return false
}

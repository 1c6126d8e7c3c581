package mailmodel

import (
	"math/bits"
	"slices"
)

func (e *end) write(o op, letter, arg uint8) *batch {
	e.batches[e.nBatches] = batch{op: o, letter: letter, arg: arg, term: e.term, before: e.log} // panics if a bound is too small
	e.log |= 1 << e.nBatches
	e.nBatches++
	return &e.batches[e.nBatches-1]
}

// rank orders terms. Of two with one count, the later loses, which is the worse case.
func (e *end) rank(t uint8) int { return int(e.terms[t].count)*maxTerms + maxTerms - 1 - int(t) }

func (e *end) newer(a, b uint8) uint8 {
	if e.rank(b) > e.rank(a) {
		return b
	}
	return a
}

func (m *model) friendsOf(i int, e *end) []friend {
	if e.retired {
		return nil
	}
	return e.friends[:m.ends[i].friends]
}

func (m *model) atFriends(i int, e *end) (s set) {
	for f := range m.friendsOf(i, e) {
		if fr := &e.friends[f]; !fr.removed && !fr.waived {
			s |= fr.acked
		}
	}
	return s
}

// copied returns the records that some friend has acknowledged.
func (m *model) copied(i int, e *end) set {
	if len(m.friendsOf(i, e)) == 0 {
		return e.records(e.log)
	}
	return e.records(e.log & m.atFriends(i, e))
}

// safe is the part of the log before the first batch that no friend has acknowledged, or passed by its mark.
// An end with no friends stands for one whose disk never fails.
func (m *model) safe(i int, e *end) set {
	missing := e.log &^ m.atFriends(i, e) &^ (e.replaced(e.log) &^ m.trimmedUnsafe(e))
	for f := range m.friendsOf(i, e) {
		missing &^= e.friends[f].passed
	}
	if len(m.friendsOf(i, e)) == 0 || missing == 0 {
		return e.log
	}
	if m.without(safeInOrder) {
		return e.log &^ missing
	}
	if m.without(witnessPastHole) {
		missing &^= e.witnessed
	} else {
		missing = e.log &^ (missing&-missing - 1) &^ e.witnessed
	}
	return e.log & (missing&-missing - 1)
}

// everywhere reports whether every friend has synced the mark of that batch or of a later one of the log, or a later term.
func (m *model) everywhere(i int, e *end, b uint8) bool {
	return e.batches[b].term != e.term || !slices.ContainsFunc(m.friendsOf(i, e), func(f friend) bool {
		return !f.removed && (f.acked|f.marked)&e.log>>b == 0
	})
}

// post notes what the node may now send to each friend under that friend's token.
func (m *model) post(i int, e *end) {
	for f := range m.friendsOf(i, e) {
		fr := &e.friends[f]
		if fr.removed || fr.unasked && !m.without(askFirst) {
			continue
		}
		if e.phase == open && e.trims > 0 {
			fr.drop |= e.replaced(m.safe(i, e)) &^ m.stillNeeded(e, fr)
			if m.without(dropWhenSafe) {
				fr.drop |= e.replaced(e.log)
			}
			fr.drop &= fr.held
		}
		if m.unnoticed && e.phase == open {
			fr.parcels |= e.log
		} else if m.unnoticed && e.phase == behind && m.heardEnough(i, e) {
			fr.parcels |= m.choose(i, e).kept
		}
		fr.parcels &^= fr.has()
	}
}

// renew gives the node a new token of that friend, so that no earlier packet counts there.
func (m *model) renew(fr *friend) {
	fr.unasked = false
	m.settleDebt(fr)
	if !m.without(tokenForBatch) {
		fr.parcels = 0
	}
	if !m.without(tokenForEscort) {
		fr.escorted = [maxLetters]escorted{}
	}
	if !m.without(tokenForDrop) {
		fr.drop = 0
	}
	if m.unnoticed {
		fr.refill, fr.refillTerm, fr.refilling = 0, 0, false
	}
}

// retire saves states. Once an open node can lose no more disks, and no mark exists that could close it, its friends
// can only delay it. So they are dropped, and its batches are safe at once. Runs with no lost disk do without this.
func (m *model) retire(s *state) {
	if m.fails || m.disks == 0 || m.strict || m.fetches || m.ownFull || m.late && m.returns {
		return
	}
	for i := range s.ends {
		e := &s.ends[i]
		if e.retired || e.phase != open || e.secret || e.disk.away || e.losses < m.ends[i].losses && m.lossesLeft(s) > 0 {
			continue
		}
		all := friend{marks: 1<<e.nBatches - 1}
		for t := range e.nTerms {
			all.term = e.newer(all.term, t)
		}
		if !e.ahead(&all) {
			e.retired, e.friends, e.crashes = true, [maxFriends]friend{}, 0
		}
	}
}

// amnesic reports whether a node that has caught up has since lost its disk, and so have all its friends. docs/promises.md assumes not.
func (e *end) amnesic() bool {
	return e.recovered && !e.witness && !slices.ContainsFunc(e.friends[:], func(f friend) bool { return f.witness })
}

// forget drops what a node keeps in memory while it catches up.
func (e *end) forget(p phase) {
	e.phase, e.found, e.claimed, e.doubt, e.proposal = p, 0, 0, false, 0
	e.sound, e.refuted, e.unfilled, e.blind = false, false, false, false
	for f := range e.friends {
		fr := &e.friends[f]
		fr.heard, fr.waived, fr.agreed, fr.token, fr.seen = false, false, false, false, 0
	}
}

func (m *model) boot(i int, noticed bool) {
	e := &m.next.ends[i]
	if i == src {
		m.next.heard = [maxTerms]uint8{}
	}
	m.noteBoot(i)
	for f := range m.friendsOf(i, e) {
		e.friends[f].unasked = m.unnoticed && !e.friends[f].removed
	}
	if noticed || m.strict {
		e.forget(behind)
		e.secret = false
	} else {
		e.forget(starting)
	}
}

func (m *model) faults(i int) {
	e, limit := &m.from.ends[i], m.ends[i]
	if e.retired {
		return
	}
	if e.crashes < limit.crashes {
		n := &m.begin().ends[i]
		n.crashes, n.fresh = n.crashes+1, 0
		m.boot(i, e.phase >= behind)
		m.finish("crashes and restarts", i, -1, nothing, false)

		if last := e.nBatches - 1; m.without(ownDiskFirst) && e.log.has(last) && !e.confirmed.has(last) {
			n := &m.begin().ends[i]
			n.crashes++
			n.log &^= 1 << last
			m.boot(i, e.phase >= behind)
			m.finish("crashes before its own sync of batch", i, -1, last, false)
		}
	}
	if m.fetches && e.phase == open && e.fetches == 0 && limit.friends > 0 {
		n := &m.begin().ends[i]
		n.fetches++
		m.boot(i, true)
		n.sound, n.secret = !m.without(soundNeedsNoDoubt), e.secret
		m.finish("catches up with no sign, to fetch something", i, -1, nothing, false)
	}
	if !m.mayLose(m.from) {
		return
	}
	if e.losses < limit.losses && !m.late {
		// Where the one loss may go unnoticed, the other kinds are left to other runs.
		others := !m.unnoticed || !m.secret || m.disks > 1
		if others {
			m.lose(i, "comes back with an empty disk", nothing, 0, 0, true, false)
		}
		for b := range e.nBatches {
			image, t := e.batches[b].before|1<<b, e.batches[b].term
			if others {
				m.lose(i, "comes back, noticed, with the disk that ended at batch", b, image, t, true, true)
			}
			if m.mayHide(i, image, b+1) && image != e.log {
				m.lose(i, "is secretly rolled back to batch", b, image, t, false, true)
			}
			if disk := m.onDisk(e, e.log); disk.has(b) && others {
				m.lose(i, "comes back with damage at batch", b, disk&^(1<<b), e.term, true, false)
			}
		}
		if m.termless && e.term != 0 {
			m.lose(i, "comes back with damage at the record of its term", nothing, e.log, 0, true, true)
		}
		if m.mayHide(i, 0, 0) && e.log != 0 {
			m.lose(i, "is secretly rolled back to before its first batch", nothing, 0, 0, false, true)
		}
	}
	for f, fr := range m.friendsOf(i, e) {
		if e.friendLosses < limit.friendLosses && !fr.removed {
			n := &m.begin().ends[i]
			n.friendLosses++
			m.noteLoss(&m.next)
			nf := &n.friends[f]
			nf.held, nf.term, nf.owed, nf.witness, nf.lost = 0, 0, 0, false, !m.without(friendAdmitsLoss)
			nf.marks, nf.safe, nf.drop = 0, 0, 0
			if !m.without(tokenForRefill) {
				nf.refill, nf.refillTerm, nf.refilling = 0, 0, false
			}
			if !m.without(tokenForTerm) {
				nf.proposed, nf.token = 0, false
			}
			m.finish("loses its disk", i, f, nothing, false)
		}
	}
}

// spaced reports whether other lost disks may come before and after an unnoticed rollback, but not from its image to its catch-up.
func (m *model) spaced() bool { return m.unnoticed && m.secret && m.disks > 1 && !m.crowded }

// noteLoss rules out the images from before now.
func (m *model) noteLoss(s *state) {
	for i := range s.ends {
		if m.spaced() {
			s.ends[i].calm = max(s.ends[i].calm, s.ends[i].nBatches)
		}
	}
}

// mayHide reports whether a node may come back with no sign on an image, which was made after so many batches.
func (m *model) mayHide(i int, image set, batches uint8) bool {
	s, e := m.from, &m.from.ends[i]
	if !m.secret || e.fooled || !m.spaced() {
		return m.secret && !e.fooled
	}
	if batches < e.calm || e.phase > starting || slices.ContainsFunc(e.friends[:], func(f friend) bool { return f.lost }) {
		return false
	}
	// No letter from before the sender's last catch-up may be under way. docs/promises.md assumes that of all, and the model only where it matters.
	if from := &s.ends[src]; i == dst && (m.keyed && !m.bars || from.fooled) {
		for l := range s.nLetters {
			old := from.phase > starting || from.batches[s.letters[l].batch].term != from.term
			_, took := e.find(image, opTake, l)
			if _, refusal := e.find(image, opRefuse, l); old && !took && !refusal {
				return false
			}
		}
	}
	return true
}

func (m *model) mayLose(s *state) bool {
	return m.lossesLeft(s) > 0 && !s.ends[src].exposed && !s.ends[dst].exposed
}

func (m *model) lossesLeft(s *state) uint8 {
	return m.disks - s.ends[src].losses - s.ends[src].friendLosses - s.ends[dst].losses - s.ends[dst].friendLosses
}

func (m *model) lose(i int, what string, b uint8, image set, t uint8, noticed, sound bool) {
	n := &m.begin().ends[i]
	n.losses++
	m.noteLoss(&m.next)
	if m.spaced() {
		n.calm, n.exposed = n.nBatches+1, !noticed
	}
	alive := n.owed // a batch whose every copy was gone for a while is not owed, even if an old disk then turns up
	for f := range m.friendsOf(i, n) {
		if n.phase <= starting && !n.secret {
			n.friends[f].owed, alive = n.friends[f].held&n.confirmed, n.confirmed
		}
		alive |= n.friends[f].owed
	}
	n.owed, n.witnessed, n.fresh, n.noted = 0, 0, 0, n.noted&image
	if sound {
		n.owed = image & alive &^ n.replaced(image)
	}
	n.log, n.term, n.secret, n.witness = image, t, true, false
	m.boot(i, noticed && !m.without(closedWhenBehind))
	m.finish(what, i, -1, b, false)
}

// has is what it would be pointless to store. To store a dropped batch again is as if it had not been dropped yet, unless a catch-up has missed it.
func (fr *friend) has() set { return fr.held | fr.marks&fr.acked }

// keep is what friends do.
func (m *model) keep(i int) {
	e := &m.from.ends[i]
	var wanted, inert set // what the node is now sending
	switch e.phase {
	case open:
		wanted = e.log
	case behind:
		if m.heardEnough(i, e) {
			c := m.choose(i, e)
			wanted, inert = c.kept, c.inert
		}
	}
	wanted &^= m.atFriends(i, e) | e.replaced(wanted&^inert)
	var refusals set // a refusal's batch, or a later one, goes to every friend
	if e.phase == open {
		for b := range e.nBatches {
			if e.batches[b].op == opRefuse && e.batches[b].term == e.term && e.log.has(b) {
				refusals = e.log >> b << b
			}
		}
	}
	for f := range m.friendsOf(i, e) {
		fr := &e.friends[f]
		if fr.removed || m.void(e, fr) {
			continue
		}
		for b := range e.nBatches {
			x := &e.batches[b]
			if m.noRoom && e.phase == open && !fr.unasked && x.term == e.term && e.log.has(b) && !(fr.passed | fr.acked).has(b) && !e.ahead(fr) {
				n := &m.begin().ends[i]
				n.pass(&n.friends[f], x.before|1<<b, x.term)
				n.friends[f].passed |= x.before | 1<<b
				m.finish("has no room, and syncs only that it is safe: batch", i, f, b, m.trimmedUnsafe(e).has(b))
			}
			if m.withheld(e, b) && !(e.phase == behind && wanted.has(b)) {
				continue
			}
			if m.late && !(e.phase == open && e.log.has(b)) && !wanted.has(b) { // as with tokens
				continue
			}
			awaited := refusals.has(b) && (fr.acked|fr.marked)&refusals == 0
			if !fr.has().has(b) && (!m.unnoticed || fr.parcels.has(b)) {
				n := &m.begin().ends[i]
				nf := &n.friends[f]
				nf.held |= 1 << b
				nf.marks |= 1 << b
				nf.acked |= 1 << b
				nf.term = n.newer(nf.term, n.batches[b].term) // a batch brings its term along
				m.finish("stores batch", i, f, b, wanted.has(b) && !fr.waived || awaited && !m.marksOnly)
			}
			if m.marksOnly && !(fr.marks & (fr.acked | fr.marked)).has(b) && (!m.unnoticed || fr.parcels.has(b)) && e.followsRefusal(b) {
				nf := &m.begin().ends[i].friends[f]
				nf.marks |= 1 << b
				nf.marked |= 1 << b
				m.finish("syncs only the mark of batch", i, f, b, awaited)
			}
		}
		if fr.held&fr.drop != 0 {
			nf := &m.begin().ends[i].friends[f]
			nf.held, nf.drop = nf.held&^nf.drop, 0
			if m.without(friendKeepsMark) {
				nf.marks = nf.held
			}
			m.finish("drops the batches below the floor", i, f, nothing, false)
		}
		for t := range e.nTerms {
			if m.accepts(e, fr, t) {
				nf := &m.begin().ends[i].friends[f]
				nf.term = t
				nf.proposed &^= 1 << t
				current := e.phase == proposing && e.proposal == t
				nf.agreed = nf.agreed || current
				m.finish("stores term", i, f, t, current)
				m.keepInMemory(i, f, t)
			}
		}
		if fr.lost && !fr.refilling && e.phase == open && !fr.unasked && (m.noRoom || m.without(refillFirst) || m.without(refillWhenCopied) || e.copiedBeside(f)) {
			nf := &m.begin().ends[i].friends[f]
			nf.refilling, nf.refill, nf.refillTerm = true, e.log, e.term
			m.finish("is offered a refill", i, f, nothing, false)
		}
		if fr.lost && fr.refilling {
			n := &m.begin().ends[i]
			nf := &n.friends[f]
			nf.lost, nf.term = false, n.newer(nf.term, nf.refillTerm)
			if !m.without(refillFirst) {
				n.pass(nf, nf.refill, nf.refillTerm)
			}
			nf.witness = nf.witness || n.witness && nf.term == n.term
			if !m.without(tokenForRefill) {
				nf.refill, nf.refillTerm, nf.refilling = 0, 0, false
			}
			m.finish("counts as refilled", i, f, nothing, false)
		}
	}
}

// copiedBeside reports whether each batch of the log is at a friend that has lost its disk, or was acknowledged by another.
func (e *end) copiedBeside(lost int) bool {
	there := e.friends[lost].held | e.replaced(e.log)
	for f, fr := range e.friends {
		if f != lost && !fr.removed {
			there |= fr.acked
		}
	}
	return there.covers(e.log)
}

// pass has a friend sync the mark up to which a log of that term counts as safe.
func (e *end) pass(fr *friend, log set, term uint8) {
	fr.term = e.newer(fr.term, term)
	log &^= e.terms[term].kept
	fr.safe, fr.marks = fr.safe|log, fr.marks|log
}

// void reports whether a friend that was given up has a later term than the node, which knows nothing of that.
func (m *model) void(e *end, fr *friend) bool {
	return e.phase <= starting && e.rank(fr.term) > e.rank(e.term) && m.overruled(e, fr, fr.term, e.term)
}

// overruled reports whether a friend was given up on the way to one term, and not on the way to the one that it holds.
func (m *model) overruled(e *end, fr *friend, holds, by uint8) bool {
	return fr.givenUp&e.terms[by].waivers&^e.terms[holds].waivers != 0 && !m.without(eraseGivenUp)
}

// followsRefusal reports whether a batch is a refusal, or comes after one in its term. No other mark is sent alone.
func (e *end) followsRefusal(b uint8) bool {
	for r := range b + 1 {
		if x := &e.batches[r]; x.op == opRefuse && x.term == e.batches[b].term && (r == b || e.batches[b].before.has(r)) {
			return true
		}
	}
	return false
}

func (m *model) accepts(e *end, fr *friend, t uint8) bool {
	return fr.proposed&(1<<t) != 0 && e.terms[t].count > e.terms[fr.term].count
}

// ahead reports whether a friend holds a mark that the node's disk lacks.
func (e *end) ahead(fr *friend) bool {
	for b := range e.nBatches {
		if fr.marks.has(b) && !e.log.has(b) && e.rank(e.batches[b].term) >= e.rank(e.term) {
			return true
		}
	}
	return e.rank(fr.term) > e.rank(e.term)
}

func (m *model) heardEnough(i int, e *end) bool {
	heard, all := 0, 0
	for f := range m.friendsOf(i, e) {
		if fr := &e.friends[f]; !fr.removed {
			all++
			if fr.heard {
				heard++
			}
		}
	}
	return heard == all || m.without(askEveryFriend) && 2*heard > all
}

// A choice is what a new term keeps.
type choice struct {
	kept, inert set
	newest      uint8 // of the terms that were found
	doubt       bool
}

func (m *model) choose(i int, e *end) (c choice) {
	found, own := e.found, uint8(0)
	if !m.without(useOldDisk) {
		found, own = found|m.onDisk(e, e.log), e.term
	}
	c.newest, c.doubt = own, e.doubt
	friends := m.friendsOf(i, e)
	for f := range friends {
		fr := &friends[f]
		overrules := func(other friend) bool { return m.overruled(e, fr, fr.seen, other.seen) }
		if !m.overruled(e, fr, fr.seen, own) && !slices.ContainsFunc(friends, overrules) {
			c.newest = e.newer(c.newest, fr.seen)
		}
	}
	if m.without(voidTheRest) {
		c.kept = found
		return c
	}
	base := e.terms[c.newest].kept &^ e.terms[c.newest].unlisted
	c.kept, c.inert = found&base, e.terms[c.newest].inert
	if m.without(replacedCountsAgain) {
		c.kept &^= e.floors(base &^ c.inert)
	}
	var current set
	// A batch is whole if none is missing between its floor and it. What a whole batch has replaced is not missed.
	for was := ^c.kept; was != c.kept; {
		was = c.kept
		for b := range e.nBatches {
			x := &e.batches[b]
			if x.term != c.newest {
				continue
			}
			current |= 1 << b
			floor := e.replaced((x.before | 1<<b) &^ c.inert)
			if m.without(holeFromFloor) {
				floor = 0
			}
			if found.has(b) && (found | base | c.kept | floor).covers(x.before) {
				c.kept |= 1<<b | x.before&(found|floor)
			}
		}
		c.kept |= e.replaced(c.kept &^ c.inert)
	}
	c.kept = c.kept&found | e.replaced(c.kept&found&^c.inert)
	c.doubt = c.doubt || !c.kept.covers(e.claimed&current) && !m.without(missSafeMark) || !c.kept.covers(base) && !m.without(missKept)
	c.doubt = c.doubt || !c.kept.covers(e.noted) && !m.without(witnessIsNoted)
	pastHoles := c.doubt && !m.without(keepPastHolesInDoubt) || m.without(stopAtHole)
	forked, foundOrSafe := e.forked(found, c.newest) != 0, found|c.kept|e.claimed
	if forked && m.without(keepPastHolesInFork) {
		current = 0
	}
	for b := range e.nBatches {
		// With no doubt, no verdict past a hole was ever safe. What else lies there may have been confirmed alone.
		op, verdictsCount := e.batches[b].op, pastHoles
		// Nor do verdicts count in a fork, unless the hole was safe: the other branch may have taken the letter that lay in it.
		if forked && (m.anyDoubt || m.noRoom) && !foundOrSafe.covers(e.batches[b].before) && !m.without(noVerdictPastForkedHole) {
			verdictsCount = false
		}
		if !(found & current &^ c.kept).has(b) || !verdictsCount && (op == opTake || op == opRefuse) {
			continue
		}
		if !verdictsCount && m.carriesUnsafe(e, b, c.kept&^c.inert) {
			continue
		}
		c.kept |= 1 << b
		// A trim may have left out a record for the sake of one that is in the hole.
		if op == opTrim && !m.without(voidTrimPastHole) {
			c.inert |= 1 << b
		}
	}
	c.kept |= e.replaced(c.kept&found&^c.inert) | m.unseen(e, found, c.newest) | m.aboveEveryTerm(e, found, c)
	return c
}

// aboveEveryTerm returns the batches that have outlived each record of their term. A catch-up in doubt keeps them.
func (m *model) aboveEveryTerm(e *end, found set, c choice) (s set) {
	for b := range e.nBatches {
		if m.termless && c.doubt && found.has(b) && e.rank(e.batches[b].term) > e.rank(c.newest) && !m.without(keepTermless) {
			s |= 1 << b
		}
	}
	return s
}

func (m *model) catchUp(i int) {
	e := &m.from.ends[i]
	switch e.phase {
	case open, starting:
		for f := range m.friendsOf(i, e) {
			m.fetchReturned(i, f)
			m.hearReturned(i, f)
			if fr := &e.friends[f]; m.void(e, fr) {
				nf := &m.begin().ends[i].friends[f]
				*nf = friend{lost: true, givenUp: nf.givenUp, unasked: nf.unasked}
				m.finish("is back after it was given up, and erases what it holds", i, f, nothing, true)
				m.begin()
				m.boot(i, true)
				m.finish("is back after it was given up, and the node catches up in spite of its term", i, f, nothing, true)
			} else if !fr.removed && e.ahead(fr) {
				m.begin()
				m.boot(i, true)
				m.finish("shows the node a mark that it lacks", i, f, nothing, m.unnoticed)
			} else if fr.unasked {
				m.renew(&m.begin().ends[i].friends[f])
				m.finish("tells this boot its highest mark", i, f, nothing, true)
			}
		}
		// Only some runs let a node open on a disk that is old and unnoticed.
		if e.phase == starting && (!e.secret || m.unnoticed) {
			n := &m.begin().ends[i]
			n.phase, n.fooled = open, n.fooled || n.secret
			if m.bindToBoot {
				n.terms[n.nTerms] = term{count: n.terms[n.term].count + 1, era: n.nTerms, kept: n.log}
				n.term = n.nTerms
				n.eras |= 1 << n.nTerms
				n.nTerms++
			}
			m.finish("opens on its own disk", i, -1, nothing, true)
		}
	case behind:
		m.ask(i, e)
	case proposing:
		m.conclude(i, e)
	}
}

func (m *model) ask(i int, e *end) {
	left := 0
	for _, fr := range m.friendsOf(i, e) {
		if !fr.removed && !fr.waived {
			left++
		}
	}
	for f := range m.friendsOf(i, e) {
		fr := &e.friends[f]
		if fr.heard || fr.removed {
			continue
		}
		n := &m.begin().ends[i]
		n.found, n.claimed = n.found|m.offered(e, fr), n.claimed|fr.safe
		m.settleDebt(&n.friends[f])
		n.doubt, n.blind = n.doubt || fr.lost && !n.sound, n.blind || n.friends[f].unsteady
		if m.restored(e) && !m.without(restoreInDoubt) {
			n.doubt, n.doubted = true, true
		}
		if n.sound {
			n.refuted, n.unfilled = n.refuted || e.ahead(&friend{marks: fr.marks, term: e.term}), n.unfilled || fr.lost
			n.doubt = n.doubt || n.refuted && n.unfilled
		}
		nf := &n.friends[f]
		nf.heard, nf.seen, nf.token = true, fr.term, true
		nf.acked, nf.marked, nf.passed = fr.held, 0, 0 // the node goes by the answer, and not by what it was told before
		m.renew(nf)
		if !m.without(tokenForTerm) {
			nf.proposed = 0
		}
		m.finish("answers", i, f, nothing, true)

		if m.restored(e) && left > 1 {
			m.missFriend(i, f)
		}
		if m.without(freshAnswers) {
			nf := &m.begin().ends[i].friends[f]
			nf.heard, nf.token = true, true
			m.finish("is heard by its empty answer to the first boot", i, f, nothing, false)
		}
		if e.friendLosses < m.ends[i].friendLosses && m.mayLose(m.from) && left > 1 {
			n := &m.begin().ends[i]
			n.friendLosses++
			m.noteLoss(&m.next)
			n.doubt, n.doubted = true, n.doubted || m.fetches
			nf := &n.friends[f]
			nf.heard, nf.waived, nf.owed, nf.witness, nf.removed = true, true, 0, false, m.without(removeLast)
			m.finish("is given up by the operator", i, f, nothing, false)
		}
	}
	if !m.heardEnough(i, e) {
		return
	}
	if m.anyDoubt && !e.doubt {
		n := &m.begin().ends[i]
		n.doubt, n.doubted = true, true
		m.finish("is in doubt for no reason", i, -1, nothing, false)
	}
	c := m.choose(i, e)
	copied := m.atFriends(i, e).covers(c.kept&^e.replaced(c.kept&^c.inert)) || m.without(copyBeforeTerm)
	if !copied && !m.noRoom || m.awaitsDisk(e, c.doubt) {
		return
	}
	n := &m.begin().ends[i]
	t := n.nTerms
	n.nTerms++
	n.terms[t] = e.terms[c.newest]
	for _, fr := range m.friendsOf(i, e) {
		n.terms[t].count = max(n.terms[t].count, e.terms[fr.seen].count)
	}
	for b := range e.nBatches {
		if m.termless && c.kept.has(b) {
			n.terms[t].count = max(n.terms[t].count, e.terms[e.batches[b].term].count)
		}
	}
	if m.memoryTerms { // the time of day keeps it above a forgotten one
		n.terms[t].count, n.terms[t].follows = t-1, n.terms[t].follows|1<<c.newest
	}
	n.terms[t].count++
	n.terms[t].kept, n.terms[t].inert = c.kept, c.inert
	m.join(i, e, &n.terms[t], c.newest)
	quiet := c.doubt && m.missesNoVerdict(e, c)
	if c.doubt && !quiet && !m.without(newEraInDoubt) {
		n.terms[t].era = t
	}
	if e.blind || quiet {
		n.terms[t].blind = t
	}
	m.noteShortfall(e, &n.terms[t], c)
	m.noteReplaced(e, &n.terms[t], c)
	m.noteSeen(e, &n.terms[t], e.found|e.log, c.newest)
	for f := range m.friendsOf(i, n) {
		nf := &n.friends[f]
		if nf.waived && m.returns {
			nf.givenUp |= 1 << t
			n.terms[t].waivers |= 1 << t
		}
		if !nf.heard || nf.waived || nf.removed {
			nf.agreed = true
		} else if nf.token {
			nf.proposed |= 1 << t
		}
		nf.seen, nf.token = 0, false
	}
	n.phase, n.proposal, n.found, n.claimed, n.doubt = proposing, t, 0, 0, false
	m.finish("proposes term", i, -1, t, true)
}

func (m *model) conclude(i int, e *end) {
	all, any, refusal := true, false, false
	for f := range m.friendsOf(i, e) {
		fr := &e.friends[f]
		all = all && fr.agreed
		any = any || fr.term == e.proposal
		refusal = refusal || !fr.agreed && !m.accepts(e, fr, e.proposal)
	}
	if refusal {
		n := &m.begin().ends[i]
		n.forget(behind)
		n.sound, n.refuted = e.sound, e.refuted
		m.finish("is refused, and asks again", i, -1, nothing, true)
	}
	if all || any && m.without(termAtEveryFriend) {
		n := &m.begin().ends[i]
		t := n.terms[n.proposal]
		n.log, n.term, n.recovered, n.witness = t.kept, n.proposal, true, true
		m.judgeRecovery(n, t)
		n.eras |= 1 << t.era
		n.exposed, n.secret = false, n.secret && !m.fetches
		for f := range m.friendsOf(i, n) {
			nf := &n.friends[f]
			if nf.waived && !m.returns || nf.removed {
				*nf = friend{removed: true}
			} else if nf.waived {
				nf.acked, nf.marked, nf.passed = 0, 0, 0
			} else if m.noRoom {
				nf.passed = t.kept
			}
			nf.witness = !nf.removed && !nf.waived && (!nf.lost || nf.term == n.term)
		}
		if n.forget(open); i == src {
			m.loseReceipts(&m.next)
		}
		m.finish("opens in term", i, -1, n.term, true)
	}
}

// index is a batch's place in its log.
func (e *end) index(b uint8) int { return bits.OnesCount16(uint16(e.batches[b].before)) }

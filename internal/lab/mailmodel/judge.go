package mailmodel

import "cmp"

// The promises. Clients are taken to look at every moment.
const (
	twice          = "a message has two places in the inbox"
	outOfOrder     = "a letter can be read after a later one"
	outrunTaken    = "a letter can be read, though its sender knew that it was passed before it left"
	falseExpired   = "a message is both expired and readable"
	falseDelivered = "a message is delivered, and was never readable"
	deliveredGone  = "a delivered letter is neither in the inbox nor acknowledged"
	readerTwice    = "a reader with a cursor is shown a message twice"
	readerOrder    = "a reader with a cursor is shown a letter after a later one"
	readerSkips    = "a reader with a cursor is never shown a delivered letter"
	readerHidden   = "a cursor has passed an entry that its reader was never shown"
	needlessMark   = "an entry is marked as recovered, although its node has never been in doubt or on an old disk"
	lostData       = "a confirmed batch is dropped although a copy survives"
	replacedGone   = "a confirmed batch that a catch-up finds is dropped, although the trim that replaced it is lost"
	ackIgnored     = "acknowledged mail is shown again, although the log has its acknowledgement"
	listedGone     = "an entry that could be read is dropped, although the node's own disk has it"
	givenUp        = "unknown after one lost disk, although the sender has the body and the entry's receipt"
	silentLoss     = "a confirmed batch is gone, and the era is unchanged"
	ackUndone      = "acknowledged mail is shown again"
	cancelUndone   = "a letter that was shown as cancelled is pending again"
	resultUndone   = "a settled result goes back"
	needlessDoubt  = "unknown, although no friend's disk was lost or given up, and no rollback went unnoticed"
	lateUnknown    = "unknown, although the letter was accepted after the destination was last lost or closed"
	soundUnknown   = "unknown, although neither end has lost its own disk or given up a friend"
	falseClone     = "a friend that this boot has asked has a mark that the log lacks, although there is no clone"
	stuckWithOne   = "no disk was lost, one friend is up at each end, and a letter is stuck"
	stuckWithAll   = "every friend is up, and a letter or a node is stuck"
)

func (m *model) breaks(promise string) {
	if m.wrong == "" && m.checks(promise) {
		m.wrong = promise
	}
}

func (m *model) judge(s *state) {
	for i := range s.ends {
		if e := &s.ends[i]; e.phase == open {
			if e.confirmed |= m.safe(i, e); m.late {
				e.confirmedOnce |= e.confirmed
			}
			for f := range m.friendsOf(i, e) {
				if fr := &e.friends[f]; m.unnoticed && !fr.removed && !fr.unasked && e.ahead(fr) {
					m.breaks(falseClone)
				}
			}
		}
	}
	from, to := &s.ends[src], &s.ends[dst]
	if to.phase == open {
		m.judgeInbox(s)
	}
	for l := range s.nLetters {
		if s.letters[l].bar {
			m.judgeBar(s, l)
		}
	}
	if from.phase == open {
		safe := m.safe(src, from)
		if m.without(resultWhenSafe) {
			safe = from.log
		}
		for l := range s.nLetters {
			if !from.log.has(s.letters[l].batch) || s.letters[l].bar {
				continue
			}
			if m.cancels {
				m.judgeCancel(s, l)
			}
			id := m.id(s, l)
			v := cmp.Or(m.result(s, safe, id), m.recalled(s, l))
			lasts := !from.forgot || s.letters[l].insured && from.friendLosses == 0
			if old := s.reported[id]; old != 0 && old != v && lasts && !m.excused(from) && !(from.fooled && old == unknown) {
				m.breaks(resultUndone)
			}
			// An outcome must stay true even if the sender forgets it.
			if old := s.reported[id]; v != 0 && (old == 0 || old == unknown || old == taken && (v == refused || from.forgot)) {
				s.reported[id] = v
			}
			if v == unknown && m.asks && (!m.unasked || m.fails) && !s.letters[l].early && from.terms[from.term].era == 0 && !to.fooled && !from.fooled {
				m.breaks(lateUnknown)
			}
			if v == unknown && to.friendLosses == 0 && !to.doubted && !to.fooled && !(m.noRoom && (to.forgot || to.losses > 1)) && !((from.fooled || from.forgot) && (m.trims > 0 || m.forgets)) {
				m.breaks(needlessDoubt)
			}
			if v == unknown && m.fetches && from.losses+to.losses == 0 && !to.doubted {
				m.breaks(soundUnknown)
			}
			if v == unknown && m.memoryTerms && m.patient && s.letters[l].receipt != 0 && to.losses == 1 && to.eras == 1 {
				m.breaks(givenUp)
			}
			if v == taken && s.shownAt[id] == 0 {
				m.breaks(falseDelivered)
			}
		}
	}
	for id := range s.shownAt {
		if s.reported[id] == refused && s.shownAt[id] != 0 && !m.bothForgot(s, uint8(id)) {
			m.breaks(falseExpired)
		}
	}
	// A delivered letter has had a copy at a friend, so it lasts while no friend loses its disk.
	if lasts := to.losses+to.friendLosses == 1 || to.friendLosses == 0 && !to.fooled; to.phase == open && !to.secret && (!to.forgot || lasts) {
		var there uint8
		for listed, b := m.listed(s), uint8(0); b < to.nBatches; b++ {
			if x := &to.batches[b]; listed.has(b) || x.op == opAck {
				there |= 1 << m.id(s, x.letter)
			}
		}
		for id, v := range s.reported {
			if v == taken && there&(1<<id) == 0 {
				m.breaks(deliveredGone)
			}
		}
	}
	for id, v := range s.reported {
		if v == taken && s.reader.skipped&(1<<id) != 0 && !m.keyed && !to.forgot {
			m.breaks(readerSkips)
		}
	}
}

// givenUpOn reports whether a letter's sender may have let later ones pass it: it is overdue, or one branch of a fork has
// refused it. It may then come late, and marked.
func (m *model) givenUpOn(s *state, l uint8) bool {
	_, lapsed := s.ends[src].find(^set(0), opLapse, l)
	_, refused := s.ends[dst].find(^set(0), opRefuse, l)
	return lapsed || refused && s.ends[dst].fooled
}

// excused reports whether a client with no cursor may now be answered from an old disk.
func (m *model) excused(e *end) bool { return e.secret && !m.noExcuse }

// result is the outcome that the sender shows for an id. After a fork it may have two, and a sure one wins.
func (m *model) result(s *state, in set, id uint8) (v verdict) {
	e := &s.ends[src]
	for b := range e.nBatches {
		if x := &e.batches[b]; in.has(b) && x.op == opResult && !s.letters[x.letter].bar && e.log.has(s.letters[x.letter].batch) && m.id(s, x.letter) == id && (v == 0 || v == unknown) {
			v = x.arg
		}
	}
	return v
}

// bothForgot reports whether a key was offered again after the sender lost its first try, and the destination has
// lost every copy of something confirmed. No protocol can recognise such a repeat.
func (m *model) bothForgot(s *state, id uint8) bool {
	tries := 0
	for l := range s.nLetters {
		if m.id(s, l) == id {
			tries++
		}
	}
	return tries > 1 && s.ends[dst].forgot
}

const anywhere = 255 // in shownAt

func (m *model) judgeInbox(s *state) {
	e := &s.ends[dst]
	readable, safe := m.listed(s), e.records(m.safe(dst, e))
	if e.fooled && !m.noExcuse {
		// The inbox as a whole is still right at each moment. What a reader sees over time is judged in read.
		s.passed = 0
		for id := range s.shownAt {
			s.shownAt[id] = min(s.shownAt[id], 1) * anywhere
		}
	}
	var present uint8
	for rest := readable; rest != 0; {
		b := e.first(rest)
		rest &^= 1 << b
		x := &e.batches[b]
		id := m.id(s, x.letter)
		if at := s.shownAt[id]; at != 0 && at != b+1 && at != x.alias && at != anywhere && !m.bothForgot(s, id) {
			m.breaks(twice)
		}
		s.shownAt[id] = b + 1
		if s.passed&(1<<x.letter) != 0 && !(e.fooled && m.givenUpOn(s, x.letter)) {
			m.breaks(outOfOrder)
		}
		if left, outrun := s.ends[src].find(s.ends[src].log, opOutrun, x.letter); outrun && left == 0 {
			m.breaks(outrunTaken)
		}
		present |= 1 << x.letter
		for l := range x.letter {
			if present&(1<<l) == 0 && (e.trims == 0 || !m.acknowledged(s, 1<<e.nBatches-1, l)) {
				s.passed |= 1 << l
			}
		}
		if !m.acks {
			continue
		}
		if m.acknowledged(s, safe, x.letter) {
			s.acked |= 1 << id
		} else if s.acked&(1<<id) != 0 && !e.forgot && !m.excused(e) {
			m.breaks(ackUndone)
		} else if _, has := e.find(safe, opAck, x.letter); has {
			m.breaks(ackIgnored)
		}
	}
}

// judgeRecovery is called as a node opens in a new term.
func (m *model) judgeRecovery(e *end, t term) {
	owed, there := e.owed, e.owed
	e.owed = 0
	for f := range e.friends {
		owed, there = owed|e.friends[f].owed, there|e.friends[f].owed&e.friends[f].held
		e.friends[f].owed = 0
	}
	// Only a whole trim may stand in for a batch: a hole may hide why a record was left out.
	rash := e.replaced(t.kept) &^ e.replaced(e.wholeTrims(t))
	if !t.kept.covers(owed&^e.floors(e.confirmed)) || m.earlyDeath && there&rash != 0 {
		m.breaks(lostData)
	}
	if !t.kept.covers(e.noted) {
		m.breaks(listedGone)
	}
	e.noted = 0
	if gone := e.confirmed&^t.kept | e.orphans(t.kept)&e.confirmed; gone != 0 {
		if e.eras&(1<<t.era) != 0 {
			m.breaks(silentLoss)
		}
		e.forgot = true
		e.confirmed &^= gone
	}
}

// judgeProgress is given the due steps of a state: whether one needs no friend, and which friends have one.
// Every step uses something up, so no run is endless. A run that takes due steps therefore ends in a state that has
// none, and it is enough to ask that every such state is finished.
func (m *model) judgeProgress(s *state, free bool, friends [2]uint8) string {
	secret := s.ends[src].secret || s.ends[dst].secret
	if free || secret && !m.unnoticed {
		return ""
	}
	finished := s.ends[src].phase == open && s.ends[dst].phase == open
	flowing := finished // a stopped letter may wait for every friend, but no other
	for l := range s.nLetters {
		if e := &s.ends[src]; e.log.has(s.letters[l].batch) {
			_, settled := e.find(m.safe(src, e), opResult, l)
			finished = finished && settled
			flowing = flowing && (settled || m.answer(s, l, s.letters[l].cancels).verdict == stopped)
		}
	}
	if finished {
		return ""
	}
	if friends == [2]uint8{} && m.checks(stuckWithAll) {
		return stuckWithAll
	}
	if flowing || secret {
		return ""
	}
	// An end that has lost no disk, or has caught up since, must manage with any one friend.
	for i := range s.ends {
		e := &s.ends[i]
		idle := friends[i] == 0
		if e.losses+e.fetches == 0 || e.phase == open {
			for f := range m.friendsOf(i, e) {
				idle = idle || !e.friends[f].removed && friends[i]&(1<<f) == 0
			}
		}
		if !idle {
			return ""
		}
	}
	if m.checks(stuckWithOne) {
		return stuckWithOne
	}
	return ""
}

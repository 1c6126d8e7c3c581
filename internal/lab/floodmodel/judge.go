package floodmodel

// The promises, each named by what breaks it.
const (
	twice           = "a reader gets a message twice"
	takenTwice      = "a letter is taken twice"
	outOfOrder      = "a reader gets a letter after a later one"
	falseExpired    = "a message is both expired and taken"
	deliveredGone   = "a delivered message is neither listed nor acknowledged, though a disk should have it"
	cancelUndone    = "a letter that was cancelled before it left is taken"
	needlessUnknown = "a letter is unknown that would not be if the node had waited for its friends"
	notedIsPassed   = "a letter is never sent, though every friend of its sender knew that it waits"
	skipped         = "a reader never gets a letter that it should"
	stuckHalfOpen   = "a letter waits, though all that its sender had delivered is provably read"
	stuckWhole      = "a letter waits for a destination that is whole"
)

// bothForgot is the limit on keys: the sender has lost every record of one try, and the destination has lost history.
func (s *state) bothForgot(l uint8) bool {
	return s.forgot && s.goneOf(s.twins(l)) != 0
}

func (s *state) goneOf(letters set) set {
	return letters.where(func(l uint8) bool { return s.letters[l].where == gone })
}

func (m *model) judgeRead(s *state, i int, l uint8) {
	r, x := &s.readers[i], &s.letters[l]
	again := r.seen&s.twins(l) != 0
	switch {
	case s.bothForgot(l) || m.readers[i] == page && again:
	case again && !r.seen.has(l), r.seenWithCursor.has(x.id):
		m.breaks(twice, true)
	case again:
		m.breaks(twice, r.acked.has(x.id) && !s.forgot) // with lost history, every copy of an acknowledgement can be gone
	case r.seen&s.of(x.from)>>l != 0:
		// The limits that promises.md calls a lost place, the last copy and an old image.
		passedBy := r.seen & s.of(x.from) &^ (only(l) - 1)
		recordLost := s.forgot && (s.acked.has(l) || x.status == abandoned || s.goneOf(passedBy) == passedBy)
		m.breaks(outOfOrder, !s.late.has(l) && !recordLost && s.senders[x.from].imaged != onImage)
	}
	r.seen, r.seenWithCursor = r.seen|only(l), r.seenWithCursor|only(x.id)
}

// judgeOutcome allows unknown only for a letter that can have left before a loss, and then only for a cause.
func (m *model) judgeOutcome(s *state, l uint8) {
	x := &s.letters[l]
	if x.status == delivered || x.status == expired {
		x.told = x.status
		return
	}
	beforeLoss := x.losses < s.spent.losses || s.imaged >= onImage || m.with(couriers)
	cause := x.status == abandoned || s.forgot
	closedTwin := s.twins(l)&s.disk.closed != 0
	m.breaks(needlessUnknown, !(beforeLoss && cause) && !closedTwin && !s.bothForgot(l) && s.senders[x.from].imaged != onImage)
}

func (m *model) judge(s *state) {
	taken := s.takenIn(anyTerm)
	for l := range s.offered {
		x, entries := &s.letters[l], s.twins(l)&taken
		m.breaks(falseExpired, x.told == expired && entries != 0 && !s.bothForgot(l))
		m.breaks(cancelUndone, x.withdrawn && entries != 0 && s.goneOf(s.twins(l)) == 0)
		if x.told == delivered && s.phase == whole && s.imaged != onImage && entries&s.acked == 0 {
			there := entries & s.disk.entries
			m.breaks(deliveredGone, there&^s.disk.closed == 0 && (there != 0 || !s.forgot))
		}
	}
}

// judgeProgress is for a state with no step that is due. Every step uses something up, so each run with no further
// fault or answer ends in such a state.
func (m *model) judgeProgress(s *state) {
	if !s.has(answering) {
		return
	}
	for l := range s.offered {
		x, p := &s.letters[l], &s.senders[s.letters[l].from]
		m.breaks(skipped, m.misses(s, l))
		if x.where == atHand && x.status.pending() && (!x.outrun || x.cancelled) && p.imaged != onImage && s.heldUpBy(x.from) == 0 {
			m.breaks(stuckWhole, s.phase == whole)
			m.breaks(stuckHalfOpen, s.phase != whole && !x.cancelled && m.shouldFlow(s, l))
		}
	}
}

// misses reports whether some reader lacks an entry that nobody has freed. Only an early one may wait for the node to be whole.
func (m *model) misses(s *state, l uint8) bool {
	if s.phase == closed || !(s.verdicts() &^ s.acked &^ s.disk.closed).has(l) || s.forgot && s.letters[l].status == abandoned {
		return false
	}
	lacking, readers := 0, 0
	for i, kind := range m.readers {
		if kind != noReader {
			if readers++; s.readers[i].seen&s.twins(l) == 0 {
				lacking++
			}
		}
	}
	if s.phase == halfOpen && s.letters[l].early {
		return lacking == readers && m.readers[1] == noReader
	}
	return lacking > 0
}

// shouldFlow says what a half-open node owes, by the facts and not by its rules.
func (m *model) shouldFlow(s *state, l uint8) bool {
	x, p := &s.letters[l], &s.senders[s.letters[l].from]
	if p.halfOpen() || p.gap != none && (s.deliveredSinceGap(x.from) == 0 || m.holdsRepeat(s, x.from)) || p.release == earlier || x.status == left && (x.era != s.era() || s.phase == closed) {
		return false
	}
	inReach := &s.disk
	read := inReach.acks | inReach.marked | s.takenIn(s.own)
	for i, kind := range m.readers {
		fresh := kind == page || kind == steady
		if read |= s.readers[i].passed; m.with(resumes) && fresh && s.spent.losses == 1 && s.imaged == noImage && inReach.entries.covers(s.takenIn(1)) {
			read |= s.takenIn(1)
		}
	}
	for o := range s.of(x.from).each() {
		y := &s.letters[o]
		if y.status == left && y.era != s.era() && (y.earlierBoot || o > l) || y.status == delivered && !(y.positioned && read.has(o) && read.has(y.receipt.value())) {
			return false
		}
	}
	return true
}

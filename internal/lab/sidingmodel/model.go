// Package sidingmodel checks how letters for a full person step aside, by visiting every state of a small system.
//
// The destination's rules are those of mailmodel, which has its faults. Here it never fails, and may at any moment say that
// she has room or has none. Whatever was sent may arrive at any later time, or never. The sender's disk may be lost,
// and with it one record or all the latest.
package sidingmodel

import "harborline.example/voltmesh/internal/lab/explore"

// A rule is one that a run may do without.
type rule int

const (
	onlyUnsent   rule = iota + 1 // a letter does not step aside once it or a later one has left
	lastFirst                    // her letters step aside from the last one back
	joinSiding                   // a new one for her goes behind those that are aside, in the batch that accepts it
	passWhenSafe                 // nothing leaves before a friend has the records by which letters stepped aside or came back
	stayInDoubt                  // no letter comes back if the log has a hole after it
	watchLast                    // none goes after one that the log has lost
	failByKey                    // one that fails gets a new number too, so that its destination refuses it
	stayInLine                   // one that has come back does not step aside again while later ones are there
)

// The promises.
const (
	outOfOrder   = "her letter is taken after a later one"
	falseExpired = "a message is both expired and taken"
	stranded     = "a letter in line is passed, though nothing safe was lost"
)

const (
	messages  = 3
	neighbour = 1 // the one message that is not for her
	numbers   = 5
)

// A letter is what the sender's log has under one number. Number 0 is none.
type letter struct {
	key                                                       uint8
	there, aside, left, lapsed, done, expired, doubted, moved bool
}

type log [1 + numbers]letter

type state struct {
	log, safe     log  // on the sender's disk, and at its friends
	shunted       bool // those differ by a step aside or back
	made, offered uint8
	losses        uint8
	blind         bool
	parted        bool // copies now go to a friend that a restore will not know of

	keys      [1 + numbers]uint8
	bodies    [1 + numbers]uint8 // a bit for each previous that was named
	cancels   uint8              // a bit for each number
	oldests   uint8              // likewise
	heard     uint8
	last      uint8 // at the destination, as is the rest
	oldest    uint8
	taken     uint8 // a bit for each key
	refused   uint8
	expired   uint8
	lapsedOne bool
}

// A run is one system.
type run struct {
	without  rule
	losses   uint8
	lapses   bool // one letter may run out or be cancelled
	restores bool // the loss is of all the latest records
}

type model struct {
	run
	visit func(s *state, broken string)
}

// pending reports whether a number is the latest of a message that has no outcome.
func (l *log) pending(n uint8) bool {
	for _, later := range l[n+1:] {
		if later.there && later.key == l[n].key {
			return false
		}
	}
	return l[n].there && !l[n].done
}

func (l *log) inLine(n uint8) bool { return l.pending(n) && !l[n].aside && !l[n].lapsed }

func (m *model) waits(l *log, n uint8) bool {
	return l.pending(n) && l[n].aside && !l[n].lapsed && (!l[n].doubted || m.without == stayInDoubt)
}

func (s *state) write(key uint8) {
	s.made++
	s.log[s.made], s.keys[s.made] = letter{key: key, there: true}, key
}

func (s *state) move(n uint8) {
	s.write(s.keys[n])
	s.log[s.made].left, s.log[s.made].moved = s.log[n].left, true
}

func (s *state) lapse(n uint8) { s.log[n].lapsed, s.cancels = true, s.cancels|1<<n }

func (m *model) hearLast(s *state) {
	lost := s.heard != s.last && !s.log[s.last].there && m.without != watchLast
	s.heard = s.last
	for n := uint8(1); lost && n <= s.made; n++ {
		if s.log.pending(n) && (s.log[n].aside || s.log[n].moved) {
			s.lapse(n)
		}
	}
}

func (m *model) steps(s state) {
	var next state
	step := func(possible bool, change func(*state)) {
		if possible {
			next = s
			change(&next)
			m.visit(&next, judge(&s, &next))
		}
	}
	var firstAside, lastHers, lastLeft, previous, oldest uint8
	for n := s.made; n > 0; n-- {
		if m.waits(&s.log, n) {
			firstAside = n
		}
		if s.log[n].left {
			lastLeft = max(lastLeft, n)
		}
		if lastHers == 0 && s.log.inLine(n) && s.keys[n] != neighbour {
			lastHers = n
		}
		if s.log.pending(n) && !s.log[n].aside || s.log[n].done && !s.safe[n].done {
			oldest = n
		}
	}
	step(s.offered < messages && s.made < numbers, func(s *state) {
		s.write(s.offered)
		s.log[s.made].aside = s.offered != neighbour && firstAside != 0 && m.without != joinSiding
		if s.offered++; m.restores { // it has no neighbour, to stay small
			s.offered++
		}
		s.copy()
	})
	step(true, (*state).copy)
	step(true, m.hearLast)
	step(m.restores && s.losses == 0, func(s *state) { s.parted = true })
	step(s.parted, func(s *state) { s.loseBlindly(false) })
	step(s.losses < m.losses, (*state).lose)
	for n := uint8(1); n <= s.made; n++ {
		l, key := s.log[n], uint8(1)<<s.keys[n]
		step(s.log.inLine(n) && (previous == 0 || s.log[previous].left) && (!s.shunted || m.without == passWhenSafe), func(s *state) {
			s.log[n].left, s.safe[n].left = true, s.safe[n].left || s.safe[n].there && !s.parted // that note may be copied ahead of others
			s.bodies[n] |= 1 << max(previous, s.heard)
			s.oldests |= 1 << oldest
		})
		if s.log.inLine(n) {
			previous = n
		}
		step(s.log.inLine(n) && l.key != neighbour && (n == lastHers || m.without == lastFirst) && (n > lastLeft || m.without == onlyUnsent) &&
			(firstAside == 0 || n < firstAside || m.without == stayInLine), func(s *state) {
			s.log[n].aside, s.shunted = true, true
		})
		step(n == firstAside && s.made < numbers, func(s *state) { s.move(n); s.shunted = true })
		lapses := s.log.pending(n) && !l.lapsed && m.lapses && !s.lapsedOne
		step(lapses && l.aside && s.made < numbers, func(s *state) { s.move(n); s.lapse(s.made); s.lapsedOne = true })
		step(lapses && (!l.aside || !m.restores || m.without == failByKey), func(s *state) { s.lapse(n); s.lapsedOne = true }) // as on a full disk
		step(s.log.pending(n) && s.taken&key != 0, func(s *state) { s.log[n].done = true })
		forgotten := s.taken&key == 0 && n < s.oldest && l.aside && !l.left
		step(s.log.pending(n) && l.lapsed && (s.refused&key != 0 || forgotten), func(s *state) { s.log[n].done, s.log[n].expired = true, true })

		// The only friend that had a letter's record loses it too.
		step(s.losses < m.losses && s.safe[n].there, func(s *state) {
			s.safe[n] = letter{}
			s.loseBlindly(true)
		})

		undecided := (s.taken|s.refused)&key == 0 && n >= s.oldest
		step(undecided && n > s.last && s.bodies[n]&(1<<s.last) != 0, func(s *state) { s.taken, s.last = s.taken|key, n })
		step(undecided && s.cancels&(1<<n) != 0, func(s *state) { s.refused |= key })
		step(s.oldests&(1<<n) != 0, func(s *state) { s.oldest = max(s.oldest, n) })
	}
}

// copy brings the friends up to date. Only then is an outcome shown.
func (s *state) copy() {
	if s.shunted = false; !s.parted {
		s.safe = s.log
	}
	for _, l := range s.log {
		if l.expired {
			s.expired |= 1 << l.key
		}
	}
}

func (s *state) lose() { s.log, s.shunted, s.heard, s.losses = s.safe, false, 0, s.losses+1 }

// loseBlindly is a loss after which any letter may have left.
func (s *state) loseBlindly(hole bool) {
	for i, l := range s.safe {
		s.safe[i].left, s.safe[i].doubted = l.there, l.there && hole
	}
	s.blind, s.parted = true, false
	s.lose()
}

// judge needs no promise against doubles, as the destination goes by keys.
func judge(before, s *state) (broken string) {
	const hers = (1<<messages - 1) &^ (1 << neighbour)
	if key := s.taken &^ before.taken & hers; key != 0 && before.taken&hers > key {
		return outOfOrder
	}
	if s.taken&s.expired != 0 {
		return falseExpired
	}
	for n := range s.last {
		if s.log.inLine(n) && s.taken&(1<<s.keys[n]) == 0 && !s.blind && !s.lapsedOne {
			return stranded
		}
	}
	return ""
}

// check has room for 2^bits states, and returns the first promise that is broken, if any.
func (r run) check(bits int) (states int64, broken string) {
	return explore.FirstBroken(bits, func(s state, visit func(*state, string)) { (&model{r, visit}).steps(s) })
}

// Package rolemodel checks how letters to a role go from member to member, by visiting every state of a small system.
// It has their numbers and their order, which the roles of floodmodel leave out.
//
// Each member's rules are those of mailmodel. Here it takes a letter that is above its last, unless it knows or has barred the
// key, or has lost history since the letter left. Whatever was sent may arrive at any later time, or never, and any member
// may seem silent at any moment. The sender may lose its disk, also with the latest records at its friends.
package rolemodel

// A rule is one that a run may do without.
type rule int

const (
	onlyUnsent     rule = iota + 1 // a letter that has left does not move
	moveTogether                   // those that can move do so in one batch, and a new one joins them
	stayTied                       // one that a member never took, as it lost history, does not move
	noteFirst                      // a letter leaves only once a friend has the note of that
	pollLostKeys                   // a key of which the first try may be lost needs every member's bar
	pollInDoubt                    // so does a letter of which later records may be lost
	failInDoubt                    // and that one is never sent again
	barFirst                       // a member that only lacks a letter may still get it
	heedEnds                       // a message that a member has refused for good goes to no other
	distrustLosses                 // the bar of a member that has lost history does not show that such a letter never arrived
)

// The promises.
const (
	twice        = "two members take one message"
	outOfOrder   = "a member takes a message after a later one"
	falseExpired = "a message is both expired and taken"
)

const (
	messages = 2
	members  = 2
	numbers  = 5
	nobody   = members     // the role's own queue
	forGood  = numbers + 1 // the bar of a refusal
)

// A letter is what the sender's log has under one number. Number 0 is none.
type letter struct {
	key, with                                        uint8
	there, left, tied, astray, doubted, lapsed, done bool
}

type log [1 + numbers]letter

// A body is a letter on its way.
type body struct {
	sent          bool
	key, to, turn uint8
	era, previous uint8
}

type member struct {
	era, last, lastTurn uint8
	knows               uint8 // a bit for each key that it has taken in this era
	took                uint8 // in any
	bars                [messages]uint8
}

type state struct {
	log, safe log // on the sender's disk, and at its friends
	made      uint8
	offers    uint8
	turns     [messages]uint8 // the place of each in the order of offers, or 0
	parted    bool            // copies now go to a friend that will be lost with the sender
	blind     bool
	lost      bool
	lapsedOne bool
	expired   uint8

	bodies  [1 + numbers]body
	members [members]member
}

// A run is one system.
type run struct {
	without     rule
	senderLoses bool
	memberLoses bool // the first one, and its history with its disk
	lapses      bool // one letter may run out or be cancelled
}

type model struct {
	run
	visit func(s state, broken string)
}

// unsettled reports whether a number is the latest of a message that has no outcome.
func (l *log) unsettled(n uint8) bool {
	for _, later := range l[n+1:] {
		if later.there && later.key == l[n].key {
			return false
		}
	}
	return l[n].there && !l[n].done
}

func (l *log) pending(n uint8) bool { return l.unsettled(n) && !l[n].lapsed }

func (l *log) has(key uint8) bool {
	for _, one := range l {
		if one.there && one.key == key {
			return true
		}
	}
	return false
}

func (s *state) write(l letter) {
	s.made++
	s.log[s.made] = l
	s.log[s.made].there = true
}

func (s *state) copy() {
	if !s.parted {
		s.safe = s.log
	}
}

// line returns the pending letters that can move, and those in the role's own queue.
func (m *model) line(s *state) (handed, waiting []uint8) {
	for n := uint8(1); n <= s.made; n++ {
		switch l := s.log[n]; {
		case !s.log.pending(n):
		case l.with == nobody:
			waiting = append(waiting, n)
		case (!l.left || m.without == onlyUnsent) && !l.tied:
			handed = append(handed, n)
		}
	}
	return handed, waiting
}

func (m *model) steps(s state) {
	step := func(possible bool, change func(*state)) {
		if next := s; possible {
			change(&next)
			m.visit(next, judge(&s, &next))
		}
	}
	handed, waiting := m.line(&s)
	room, with := numbers-int(s.made), uint8(0)
	if len(handed) > 0 && m.without != moveTogether {
		with = s.log[handed[0]].with
	}
	for key := range uint8(messages) {
		step(room > 0 && !s.log.has(key) && (key == 0 || s.turns[0] != 0), func(s *state) {
			l := letter{key: key, with: with, astray: s.blind && m.without != pollLostKeys}
			if l.astray || len(waiting) > 0 {
				l.with = nobody
			}
			s.offers++
			s.turns[key] = s.offers
			s.write(l)
		})
	}
	step(len(handed) > 0 && room >= len(handed), func(s *state) {
		for _, n := range handed {
			s.write(letter{key: s.log[n].key, with: 1 - s.log[n].with})
		}
	})
	step(len(waiting) > 0 && room > 0 && !s.log[append(waiting, 0)[0]].astray, func(s *state) {
		s.write(letter{key: s.log[waiting[0]].key, with: with})
	})
	step(true, (*state).copy)
	step(m.senderLoses && !s.lost, func(s *state) { s.parted = true })
	step(m.senderLoses && !s.lost, m.lose)
	step(m.memberLoses && s.members[0].era == 0, func(s *state) {
		s.members[0] = member{era: 1, took: s.members[0].took, lastTurn: s.members[0].lastTurn}
	})
	for n := uint8(1); n <= s.made; n++ {
		m.stepsOfLetter(&s, n, step)
		b := s.bodies[n]
		to := s.members[b.to]
		inTurn := to.last < n && (to.last >= b.previous || s.log[b.previous].lapsed)
		step(b.sent && b.era == to.era && inTurn && to.bars[b.key] < n && to.knows&(1<<b.key) == 0, func(s *state) {
			to := &s.members[b.to]
			to.last, to.lastTurn, to.knows, to.took = n, b.turn, to.knows|1<<b.key, to.took|1<<b.key
		})
	}
}

// stepsOfLetter are the sender's, for one number.
func (m *model) stepsOfLetter(s *state, n uint8, step func(bool, func(*state))) {
	l, key := s.log[n], uint8(1)<<s.log[n].key
	if !s.log.unsettled(n) {
		return
	}
	expire := func(s *state) { s.log[n].done, s.expired = true, s.expired|key; s.copy() }
	step(m.lapses && !s.lapsedOne && !l.lapsed, func(s *state) { s.log[n].lapsed, s.lapsedOne = true, true })
	if l.with != nobody {
		to := s.members[l.with]
		var previous uint8
		for before := range n {
			if s.log.pending(before) && s.log[before].with == l.with {
				previous = before
			}
		}
		step((previous == 0 || s.log[previous].left) && !l.lapsed && !l.left, func(s *state) {
			if s.log[n].left = true; m.without != noteFirst {
				s.copy()
			}
			s.bodies[n] = body{true, l.key, l.with, s.turns[l.key], to.era, previous}
		})
		step(to.knows&key != 0, func(s *state) { s.log[n].done = true })
		step(l.left && s.bodies[n].era != to.era && to.took&key == 0, func(s *state) { s.log[n].left, s.log[n].tied = false, m.without != stayTied })
		step(l.lapsed && to.knows&key == 0 && (!l.left || s.bodies[n].era == to.era), func(s *state) {
			s.members[l.with].bars[l.key] = forGood
			expire(s)
		})
		return
	}
	all, ended := true, false
	for i, to := range s.members {
		step(to.knows&key != 0, func(s *state) { s.log[n].done = true })
		upTo := s.made
		if l.lapsed {
			upTo = forGood
		}
		step(to.knows&key == 0, func(s *state) { s.members[i].bars[l.key] = max(to.bars[l.key], upTo) })
		barred := to.bars[l.key] >= upTo || m.without == barFirst
		ended = ended || to.bars[l.key] == forGood && m.without != heedEnds
		all = all && barred && to.knows&key == 0 && (!l.doubted || to.era == 0 || m.without == distrustLosses)
	}
	step(all && l.lapsed, expire)
	step(ended && !l.lapsed, func(s *state) { s.log[n].lapsed = true })
	step(all && !ended && !l.lapsed, func(s *state) { s.log[n].astray = false })
}

func (m *model) lose(s *state) {
	s.log, s.blind, s.parted, s.lost = s.safe, s.parted, false, true
	for n := range s.log {
		if l := &s.log[n]; s.blind && s.log.unsettled(uint8(n)) && m.without != pollInDoubt {
			l.with, l.astray, l.doubted, l.lapsed = nobody, true, true, l.lapsed || m.without != failInDoubt
		}
	}
	s.safe = s.log
}

// judge allows what mail to one node does too: a key arrives again once both ends have lost every record of it.
func judge(before, s *state) (broken string) {
	for i, to := range s.members {
		was, other := before.members[i], s.members[1-i]
		forgotten := s.blind && s.offers > 1 && s.members[0].era > 0
		if to.took&other.took != 0 && !forgotten {
			return twice
		}
		if to.knows&^was.knows != 0 && to.lastTurn < was.lastTurn {
			return outOfOrder
		}
		if to.took&s.expired != 0 && !forgotten {
			return falseExpired
		}
	}
	return ""
}

// check returns the first promise that is broken, if any.
func (r run) check() (states int, broken string) {
	seen, stack := map[state]bool{}, []state{{}}
	m := model{r, func(s state, wrong string) {
		if broken == "" {
			broken = wrong
		}
		if !seen[s] {
			seen[s], stack = true, append(stack, s)
		}
	}}
	for len(stack) > 0 && broken == "" {
		s := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		m.steps(s)
	}
	return len(seen), broken
}

// Package rolemodel checks how letters to a role go from member to member, by visiting every state of a small system.
// It has their numbers and their order, which the roles of floodmodel leave out.
//
// Each member's rules are those of mailmodel. Here it takes a letter that is above its last, unless it knows or has barred the
// key, or has lost history since the letter left. Whatever was sent may arrive at any later time, or never, and any member
// may seem silent or full at any moment, and one may be dismissed. The sender may lose its disk, also with the latest records at its friends.
// It may instead go back to an image, of which no friend tells it. That run leaves out what the limit of an image allows: its roll
// call waits for every member, and nothing is on its way meanwhile.
package rolemodel

import (
	"cmp"
	"slices"

	"harborline.example/voltmesh/internal/lab/explore"
)

// A rule is one that a run may do without.
type rule int

const (
	onlyUnsent     rule = iota + 1 // a letter that has left does not move
	moveTogether                   // those that can move do so in one batch, and a new one joins them
	backInPlace                    // one that goes back to the role keeps its place there, whatever its number
	onlyPresent                    // none leaves for a member that is dismissed
	stayTied                       // one that a member never took, as it lost history, does not move
	noteFirst                      // a letter leaves only once a friend has the note of that
	pollLostKeys                   // a key of which the first try may be lost needs every member's bar
	pollInDoubt                    // so does a letter of which later records may be lost
	heedLasts                      // that one does not go to a member that has taken a higher number, or a lost one above its place
	heedLostLasts                  // nor to one that takes a lost letter after the poll, or loses history
	heedTaken                      // nor to one that has a later letter in doubt, which is asked about first
	yieldToLater                   // nor to one that a later letter has left for
	stayPassed                     // and it does not move on if there is such a member
	callRoll                       // after a start, every member is heard before a letter moves, leaves or expires
	stayIfPassed                   // and one does not move if its member's last shows that it has left
	pollIfPassed                   // or needs every member's bar, if it has gone back to the role meanwhile
	barFirst                       // a member that only lacks a letter may still get it
	heedEnds                       // a message that a member has refused for good goes to no other
	distrustLosses                 // the bar of a member that has lost history does not show that such a letter never arrived
)

// The promises.
const (
	twice        = "two members take one message"
	outOfOrder   = "a member takes a message after a later one"
	falseExpired = "a message is both expired and taken"
	wrongHands   = "a letter leaves for a member that is dismissed"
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
	place                                            uint8 // its first number, which matters only after an image
	doubtedAs                                        uint8 // the number under which it was in doubt, before it was sent again
	passed                                           uint8 // a bit for each member that may have a later letter, if this one is in doubt
	stoodAs                                          uint8 // the number that it had for a member that was not yet heard
	there, left, tied, astray, doubted, lapsed, done bool
}

type log [1 + numbers]letter

// A body is a letter on its way.
type body struct {
	sent          bool
	key, to, turn uint8
	era, previous uint8
	exact         bool // it is taken only directly after previous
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
	unheard   uint8 // a bit for each member that the roll call waits for
	dismissed uint8 // likewise
	lapsedOne bool
	expired   uint8

	bodies  [1 + numbers]body
	members [members]member
}

// A run is one system.
type run struct {
	without     rule
	senderLoses bool
	image       bool // the sender's loss is a return to one
	memberLoses bool // the first one, and its history with its disk
	lapses      bool // one letter may run out or be cancelled
	changes     bool // the role may lose a member
}

type model struct {
	run
	visit func(s *state, broken string)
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

// line returns the pending letters that can move, and those in the role's own queue, which are in the order of their offers.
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
	if m.without != backInPlace {
		slices.SortStableFunc(waiting, func(a, b uint8) int { return cmp.Compare(s.turns[s.log[a].key], s.turns[s.log[b].key]) })
	}
	return handed, waiting
}

// hand writes a letter again, for a member or the role's own queue.
func (m *model) hand(s *state, n, to uint8) {
	l := s.log[n]
	next := letter{key: l.key, with: to, place: l.place, doubtedAs: l.doubtedAs, tied: l.passed != 0 && m.without != stayPassed}
	if l.doubted {
		next.doubtedAs = n
	}
	if s.unheard&(1<<l.with) != 0 {
		next.stoodAs = n
	}
	s.write(next)
}

// pass keeps from a member the letters in doubt that came before a message, and whose places are below a number.
func (s *state) pass(key, member, below uint8) {
	for n := range s.log {
		if l := &s.log[n]; l.doubted && s.turns[l.key] < s.turns[key] && cmp.Or(l.place, uint8(n)) < below {
			l.passed |= 1 << member
		}
	}
}

// mayJoin reports whether a letter may go to a member, given those that can still move. One that cannot move follows none of them.
func (s *state) mayJoin(l letter, to uint8, handed []uint8) bool {
	if len(handed) == 0 {
		return true
	}
	first := s.log[handed[0]]
	if l.passed != 0 {
		return s.turns[l.key] < s.turns[first.key]
	}
	return to == first.with
}

// anyInDoubt reports whether some member may still have a letter from before the loss.
func (s *state) anyInDoubt() bool {
	for n, l := range s.log {
		if l.doubted && l.astray && s.log.unsettled(uint8(n)) {
			return true
		}
	}
	return false
}

// hear takes a member's last, in a roll call. One that the log lacks shows the image, and the sender catches up.
func (m *model) hear(s *state, member uint8) {
	last := s.members[member].last
	if s.unheard &^= 1 << member; last != 0 && !s.log[last].there {
		s.safe, s.parted = s.log, true
		m.lose(s)
		return
	}
	for n := range last + 1 {
		if l := &s.log[n]; l.there && l.with == member && m.without != stayIfPassed {
			l.left = true
		}
	}
	for n := range s.log {
		if l := &s.log[n]; l.stoodAs != 0 && l.stoodAs <= last && s.log[l.stoodAs].with == member && m.without != pollIfPassed {
			l.astray = true
		}
	}
}

func (m *model) restoreImage(s *state) {
	s.log, s.parted, s.lost, s.bodies = s.safe, false, true, [1 + numbers]body{}
	if m.without != callRoll {
		s.unheard = 1<<members - 1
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
	handed, waiting := m.line(&s)
	room, with := numbers-int(s.made), uint8(0)
	if len(handed) > 0 && m.without != moveTogether {
		with = s.log[handed[0]].with
	}
	for key := range uint8(messages) {
		for _, with := range [...]uint8{with, nobody} {
			step(room > 0 && !s.log.has(key) && (key == 0 || s.turns[0] != 0) && (with != nobody || len(handed) > 0), func(s *state) {
				l := letter{key: key, with: with, astray: s.blind && m.without != pollLostKeys}
				if m.image {
					l.place = s.made + 1
				}
				if l.astray || len(waiting) > 0 {
					l.with = nobody
				}
				s.offers++
				s.turns[key] = s.offers
				s.write(l)
			})
		}
	}
	for to := range uint8(members + 1) {
		step(len(handed) > 0 && room >= len(handed) && to != s.log[append(handed, 0)[0]].with && (s.unheard == 0 || to == nobody), func(s *state) {
			for _, n := range handed {
				m.hand(s, n, to)
			}
		})
	}
	for _, n := range waiting { // later mail may pass the letters in doubt, so that it need not wait for a member that is off
		l := s.log[n]
		if first := s.log[append(handed, 0)[0]]; l.doubted && first.there && s.turns[l.key] < s.turns[first.key] {
			l.passed |= 1 << first.with // while that is there
		}
		for to := range uint8(members) {
			ready := room > 0 && s.unheard == 0 && !l.astray && !(l.doubted && s.anyInDoubt()) && l.passed&(1<<to) == 0
			step(ready && s.mayJoin(l, to, handed), func(s *state) { s.log[n].passed = l.passed; m.hand(s, n, to) })
		}
		if !l.doubted {
			break
		}
	}
	for member := range uint8(members) {
		step(s.unheard&(1<<member) != 0, func(s *state) { m.hear(s, member) })
		step(m.changes && s.dismissed == 0, func(s *state) { s.dismissed = 1 << member })
	}
	step(true, (*state).copy)
	step(m.senderLoses && !s.lost, func(s *state) { s.parted = true })
	step(m.senderLoses && !s.lost && !m.image, m.lose)
	step(m.image && s.parted, m.restoreImage)
	step(m.memberLoses && s.members[0].era == 0, func(s *state) {
		s.members[0] = member{era: 1, took: s.members[0].took, lastTurn: s.members[0].lastTurn}
	})
	for n := uint8(1); n <= s.made; n++ {
		m.stepsOfLetter(&s, n, step)
		b := s.bodies[n]
		to := s.members[b.to]
		inTurn := to.last < n && (to.last == b.previous || !b.exact && (to.last > b.previous || s.log[b.previous].lapsed))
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
		outrun := l.doubtedAs != 0 && (to.last > l.doubtedAs && !s.log[to.last].there || to.era > 0) && m.without != heedLostLasts
		step(outrun && !l.lapsed, func(s *state) { s.log[n].lapsed = true })
		if l.doubtedAs != 0 {
			previous = max(previous, to.last)
		}
		present := s.dismissed&(1<<l.with) == 0 || m.without == onlyPresent
		step((previous == 0 || previous == to.last || s.log[previous].left) && !l.lapsed && !l.left && !outrun && s.unheard == 0 && present, func(s *state) {
			if m.without != yieldToLater {
				s.pass(l.key, l.with, forGood)
			}
			if s.log[n].left = true; m.without != noteFirst {
				s.copy()
			}
			s.bodies[n] = body{true, l.key, l.with, s.turns[l.key], to.era, previous, l.doubtedAs != 0}
		})
		step(to.knows&key != 0, func(s *state) { s.log[n].done = true })
		step(l.left && s.bodies[n].era != to.era && to.took&key == 0, func(s *state) { s.log[n].left, s.log[n].tied = false, m.without != stayTied })
		step(l.lapsed && to.knows&key == 0 && (!l.left || s.bodies[n].era == to.era), func(s *state) {
			s.members[l.with].bars[l.key] = forGood
			expire(s)
		})
		return
	}
	all, ended, passed := true, false, uint8(0)
	for i, to := range s.members {
		step(to.knows&key != 0, func(s *state) {
			if s.log[n].done = true; m.without != heedTaken {
				s.pass(l.key, uint8(i), to.last)
			}
		})
		upTo := s.made
		if l.lapsed {
			upTo = forGood
		}
		step(to.knows&key == 0, func(s *state) { s.members[i].bars[l.key] = max(to.bars[l.key], upTo) })
		barred := to.bars[l.key] >= upTo || m.without == barFirst
		ended = ended || to.bars[l.key] == forGood && m.without != heedEnds
		if l.doubted && (to.last > n || m.image && to.last > l.place && !s.log[to.last].there) && m.without != heedLasts {
			passed |= 1 << i
		}
		all = all && barred && to.knows&key == 0 && (!l.doubted || to.era == 0 || m.without == distrustLosses)
	}
	step(l.lapsed && (all || ended && !l.astray && !l.doubted && s.unheard == 0), expire) // one refusal will do for a letter that has never left
	step(ended && !l.lapsed, func(s *state) { s.log[n].lapsed = true })
	step(all && !ended && !l.lapsed, func(s *state) { s.log[n].astray, s.log[n].passed = false, l.passed|passed })
}

func (m *model) lose(s *state) {
	s.log, s.blind, s.parted, s.lost, s.unheard = s.safe, s.parted, false, true, 0
	for n := range s.log {
		if l := &s.log[n]; s.blind && s.log.unsettled(uint8(n)) && m.without != pollInDoubt {
			l.with, l.astray, l.doubted = nobody, true, true
		}
	}
	s.safe = s.log
}

// judge allows what mail to one node does too: a key arrives again once both ends have lost every record of it.
func judge(before, s *state) (broken string) {
	for n, b := range s.bodies {
		if b.sent && b != before.bodies[n] && s.dismissed&(1<<b.to) != 0 {
			return wrongHands
		}
	}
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

// check has room for 2^bits states, and returns the first promise that is broken, if any.
func (r run) check(bits int) (states int64, broken string) {
	return explore.FirstBroken(bits, func(s state, visit func(*state, string)) { (&model{r, visit}).steps(s) })
}

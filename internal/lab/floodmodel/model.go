package floodmodel

import (
	"bytes"
	"cmp"
	"slices"

	"harborline.example/voltmesh/internal/lab/explore"
)

// A stepper makes the steps from one state.
type stepper[S any] struct {
	from   *S
	next   S
	broken string // by the step that is being made
	sought string // the only promise to check, unless it is ""
	anyDue bool
	after  func(*S) // what follows each step at once
	visit  func(explore.Step, *S, string)
}

// Whether a live node would keep trying a step. A fault, a client's choice and a dark friend's answer may never come.
const due, perhaps = true, false

const noNumber = 255

func (p *stepper[S]) begin(s *S, visit func(explore.Step, *S, string)) {
	p.from, p.visit, p.anyDue = s, visit, false
}

func (p *stepper[S]) step(who, text string, n uint8, isDue bool, change func(*S)) {
	p.next, p.broken, p.anyDue = *p.from, "", p.anyDue || isDue
	if change(&p.next); p.after != nil {
		p.after(&p.next)
	}
	p.visit(explore.Step{Who: who, Text: text, N: int(int8(n)), Due: isDue}, &p.next, p.broken)
}

func (p *stepper[S]) breaks(promise string, broken bool) {
	if broken && (p.sought == "" || p.sought == promise) {
		p.broken = cmp.Or(p.broken, promise)
	}
}

type model struct {
	*run
	stepper[state]
}

var (
	senderNames = [maxSenders]string{"S", "T"}
	friendNames = [maxFriends]string{"D's friend F", "D's friend G", "D's friend H"}
	readerNames = [maxReaders]string{"reader A", "reader B"}
)

func (r run) system(without rule) explore.System {
	r.without = without
	start, _ := r.model().play(r.start(), r.opening...)
	return explore.Space[state]{
		Start:       start,
		NewExpander: func() explore.Expander[state] { return r.model().expand },
		Hash:        fingerprint,
		Full:        func(s *state) bool { return s.now == maxTerms-1 },
	}
}

func (r *run) model() *model {
	m := &model{run: r}
	if r.with(senderImage) { // the other promises have a limit for that
		m.sought = cmp.Or(r.failure, deliveredGone)
	} else if r.without != 0 { // the trace then ends in the harm that the run names, and not in an earlier sign of it
		m.sought = r.failure
	}
	m.after = func(s *state) {
		m.transmit(s)
		m.judge(s)
		m.tidy(s)
	}
	return m
}

func (r *run) start() (s state) {
	for f := range s.friends {
		if f >= int(r.friends) || r.with(restores) && f == int(r.friends)-1 {
			s.friends[f].reach = stranger
		}
	}
	for i := range s.readers {
		s.readers[i].anchor = some(0)
	}
	if r.with(earlierSender) {
		s.senders[0].release = earlier
	}
	if r.with(earlierFriend) {
		s.friends[0].release = earlier
	}
	return s
}

// fingerprint is the same for states that differ only in the order of friends.
func fingerprint(s *state) uint64 {
	c := *s
	slices.SortFunc(c.friends[:], func(a, b friend) int { return bytes.Compare(explore.Bytes(&a), explore.Bytes(&b)) })
	return explore.Hash(&c)
}

// expand is an [explore.Expander].
func (m *model) expand(s *state, visit func(explore.Step, *state, string)) (stuck string) {
	m.begin(s, visit)
	m.senderSteps(0)
	if m.with(twoSenders) {
		m.senderSteps(1)
	}
	m.logSteps()
	m.faultSteps()
	if s.phase != closed {
		m.inboxSteps()
		m.readerSteps()
	}
	if m.broken = ""; !m.anyDue {
		m.judgeProgress(s)
	}
	return m.broken
}

// play follows steps by their texts. It returns the last state, and the first promise that was broken.
func (m *model) play(s state, steps ...string) (_ state, broken string) {
	for _, want := range steps {
		from, found := s, false
		m.expand(&from, func(step explore.Step, next *state, why string) {
			if step.String() == want {
				s, found, broken = *next, true, cmp.Or(broken, why)
			}
		})
		if !found {
			panic("floodmodel: there is no step " + want)
		}
	}
	return s, broken
}

// write is a step in which the destination writes records, and some friend that answers stores them.
func (m *model) write(text string, n uint8, isDue bool, change func(*state) records) {
	for f, fr := range m.from.friends {
		if fr.reach == answering {
			m.step(writers[f], text, n, isDue, func(s *state) {
				written := change(s)
				s.disk.add(written)
				s.friends[f].add(written)
			})
			if !m.mayLose(m.from) {
				return
			}
		}
	}
}

var writers = [maxFriends]string{"D, with a copy at F,", "D, with a copy at G,", "D, with a copy at H,"}

// transmit sends all that may be sent. Nothing has to arrive, so that loses no behaviour.
func (m *model) transmit(s *state) {
	for l := range s.offered {
		m.request(s, l)
	}
	for l := range s.offered {
		x := &s.letters[l]
		if !x.status.pending() {
			x.replies, x.answered = replies{}, 0
			continue
		}
		now := m.answer(s, l)
		x.replies = replies{cmp.Or(x.replies.taken, now.taken), x.replies.refused || now.refused, x.replies.unknown || now.unknown, x.replies.back || now.back}
	}
}

// mayLose reports whether the destination may yet need its friends' copies.
func (m *model) mayLose(s *state) bool {
	return s.spent.losses < m.losses || m.with(image) && s.imaged != noticed
}

// tidy forgets what can no longer matter, so that there are fewer states.
func (m *model) tidy(s *state) {
	final := !m.mayLose(s)
	for f := range s.friends {
		if fr := &s.friends[f]; final && fr.reach == answering {
			*fr = friend{}
		}
	}
	over := func(era uint8) bool { return era != s.era() && (s.terms[era].half || final && s.phase == whole) }
	for l := range s.offered {
		x := &s.letters[l]
		x.cancels = x.cancels.where(func(era uint8) bool { return !over(era) || x.status.pending() })
		if x.sentTo != none && (over(x.sentTo.value()) || final && s.verdicts().has(l) && s.phase != closed) {
			x.claim, x.after, x.offered = claim{}, 0, 0
		} else if x.sentTo != none && m.senderLosses == 0 && !m.with(senderImage) {
			x.offered = maxLetters
		}
		if !x.status.pending() && !m.with(senderImage) {
			x.era, x.cancelled, x.outrun, x.earlierBoot, x.inherited, x.losses = 0, false, false, false, false, 0
		}
		if final && s.phase == whole {
			x.receipt, x.positioned, x.early, x.needs = none, false, false, none
		}
	}
	if final && s.phase == whole {
		s.disk.marked = 0
		for i := range s.readers {
			s.readers[i].anchor = none
		}
	}
}

package floodmodel

import "harborline.example/voltmesh/internal/lab/explore"

// This smaller model has one message with a key, for a role. Each member is a destination as package mailmodel shows it:
// it takes a key once or refuses it for good, and says that a refusal is final only once it can never be undone.
// The sender may have several tries, as it may lose the record of one and be offered the key again.

const (
	twoMembers      = "two members take one message"
	expiredAndTaken = "a role's message is both expired and taken"
	notPassedOn     = "a letter waits, though it is not known to have left and a member is on"
	roleUnsettled   = "a role's letter waits, though every member is on"
)

const maxMembers = 3

var memberNames = [maxMembers]string{"member 0", "member 1", "member 2"}

type verdict uint8

const (
	undecided verdict = iota
	taken
	stopped // refused, but an image of the member may yet take it
	refused
)

// A try is what the sender's log has of the letter.
type try struct {
	status    status
	boundTo   maybe // a member
	refusedBy set
	inDoubt   bool // it, or a try with its key, may have left for any member
	cancelled bool
	endNoted  bool // some member will tell any later try that the message has failed
}

type roleState struct {
	try    try
	copied try  // what the sender's friends have of that
	sent   bool // to the member that it is bound to, for all that this boot knows

	listed, former set // members
	off            set
	ended          set // they have refused the key, and noted that it goes to no other member
	verdicts       [maxMembers]verdict

	// On the way, by member.
	bodies, cancels, ends, saidStopped set

	told  status
	spent roleFaults
}

type roleFaults struct{ losses, gaps, changes, images uint8 }

type roleRun struct {
	name string
	roleFaults
	without rule
	failure string
}

var roleRuns = []roleRun{
	{name: "ok/roles", roleFaults: roleFaults{losses: 1, gaps: 1, images: 1}},
	{name: "ok/roles-two-gaps", roleFaults: roleFaults{losses: 1, gaps: 2}},
	{name: "ok/roles-that-change", roleFaults: roleFaults{gaps: 1, changes: 2}},
	{"without/roles-move-if-never-left", roleFaults{}, moveIfNeverLeft, notPassedOn},
	{"without/roles-move-on-expired", roleFaults{}, moveOnExpired, twoMembers},
	{"without/roles-refusal-is-final", roleFaults{images: 1}, refusalIsFinal, twoMembers},
	{"without/roles-note-before-leaving", roleFaults{losses: 1}, noteBeforeLeaving, twoMembers},
	{"without/roles-doubt-asks-all", roleFaults{gaps: 1}, doubtAsksAll, twoMembers},
	{"without/roles-repeat-asks-all", roleFaults{gaps: 1}, repeatAsksAll, twoMembers},
	{"without/roles-ask-former-members", roleFaults{gaps: 1, changes: 1}, askFormerMembers, twoMembers},
	{"without/roles-end-is-noted", roleFaults{gaps: 1}, endIsNoted, expiredAndTaken},
}

type roleModel struct {
	roleRun
	stepper[roleState]
}

func (r roleRun) system(without rule) explore.System {
	r.without = without
	first := try{status: waiting}
	return explore.Space[roleState]{Start: roleState{try: first, copied: first, listed: 0b11}, NewExpander: func() explore.Expander[roleState] {
		m := &roleModel{roleRun: r}
		m.sought, m.after = r.failure, m.judge
		if r.without == 0 {
			m.sought = ""
		}
		return m.expand
	}}
}

func (m *roleModel) expand(s *roleState, visit func(explore.Step, *roleState, string)) (stuck string) {
	m.begin(s, visit)
	for i := range (s.listed | s.former).each() {
		if m.memberSteps(i); s.try.status.pending() {
			m.sendSteps(i)
		}
	}
	m.logSteps()
	m.faultSteps()
	if m.broken = ""; !m.anyDue && s.try.status.pending() {
		// A letter that is only bound counts as having left once its sender has restarted.
		free := !s.try.inDoubt && !s.try.cancelled && !s.sent && s.listed&^s.off&^s.try.refusedBy != 0
		m.breaks(notPassedOn, free)
		m.breaks(roleUnsettled, s.off == 0)
	}
	return m.broken
}

func (m *roleModel) memberSteps(i uint8) {
	s, who := m.from, memberNames[i]
	m.step(who, "is switched off, or on", noNumber, perhaps, func(s *roleState) { s.off ^= only(i) })
	decide := func(text string, v verdict, isDue bool) {
		m.step(who, text, noNumber, isDue, func(s *roleState) {
			if s.verdicts[i] = v; v == stopped {
				s.saidStopped |= only(i)
			}
		})
	}
	switch v := s.verdicts[i]; {
	case s.off.has(i):
	case v == stopped:
		decide("has every friend note its refusal", refused, due)
		if s.spent.images < m.images {
			m.step(who, "goes back to an image from before its refusal", noNumber, perhaps, func(s *roleState) {
				s.verdicts[i] = undecided
				s.spent.images++
			})
		}
	case v == refused && s.ends.has(i) && !s.ended.has(i):
		m.step(who, "notes that the message has failed", noNumber, due, func(s *roleState) { s.ended |= only(i) })
	case v == undecided:
		if s.bodies.has(i) {
			decide("takes the letter", taken, s.try.boundTo.is(i) && s.sent)
		}
		if s.cancels.has(i) {
			decide("refuses the letter", stopped, due)
		}
	}
}

// mayHave returns the members that may take the key, or have taken it, for all that the sender knows.
func (m *roleModel) mayHave(s *roleState) (members set) {
	switch t := &s.try; {
	case t.inDoubt && m.without == askFormerMembers:
		members = s.listed
	case t.inDoubt:
		members = s.listed | s.former
	}
	if s.try.boundTo != none {
		members |= only(s.try.boundTo.value())
	}
	return members &^ s.try.refusedBy
}

// sendSteps keep one rule: a letter leaves for a member only once no other may have it.
func (m *roleModel) sendSteps(i uint8) {
	s, t := m.from, &m.from.try
	on, mayHave := !s.off.has(i), m.mayHave(s)
	open := s.listed &^ t.refusedBy
	switch {
	case t.boundTo == none && !t.cancelled && open.has(i) && mayHave&^only(i) == 0: // an answer may be out of date
		m.step("S", "binds the letter to member", i, on, func(s *roleState) { s.try.boundTo = some(i) })
	case t.boundTo.is(i) && !s.sent:
		if !t.cancelled && (s.copied.boundTo.is(i) || m.without == noteBeforeLeaving) {
			m.step("S", "sends the letter to member", i, on, func(s *roleState) { s.bodies, s.sent = s.bodies|only(i), true })
		}
		if m.without != moveIfNeverLeft {
			m.step("S", "takes the letter back, as it has not left for member", i, !on || t.cancelled, func(s *roleState) { s.try.boundTo = none })
		}
	case t.boundTo.is(i) && m.without == moveOnExpired:
		m.step("S", "tires of waiting for member", i, perhaps, func(s *roleState) { s.try.boundTo, s.sent = none, false })
	case t.boundTo.is(i) && !s.bodies.has(i) && !t.cancelled:
		m.step("S", "sends the letter again to member", i, on, func(s *roleState) { s.bodies |= only(i) })
	}
	// A sender in doubt spares the first member that is left, as that one knows the key.
	spared := !t.cancelled && open.has(i) && open&(only(i)-1) == 0
	if mayHave.has(i) && !s.cancels.has(i) {
		m.step("S", "asks for a refusal by member", i, t.cancelled || t.inDoubt && !spared && !t.boundTo.is(i), func(s *roleState) { s.cancels |= only(i) })
	}
	if (t.cancelled || open == 0) && !s.ends.has(i) {
		m.step("S", "says that the message has failed, to member", i, due, func(s *roleState) {
			s.cancels, s.ends, s.try.cancelled = s.cancels|only(i), s.ends|only(i), true
		})
	}
	m.hearSteps(i)
}

func (m *roleModel) hearSteps(i uint8) {
	s, t := m.from, &m.from.try
	asked := s.cancels.has(i) && (!t.refusedBy.has(i) || s.ended.has(i) && !t.endNoted) || t.boundTo.is(i) && s.sent
	switch v := s.verdicts[i]; {
	case !asked:
	case v == taken:
		m.step("S", "hears that it was taken by member", i, !s.off.has(i), func(s *roleState) { s.try.status = delivered })
	case v == refused || s.saidStopped.has(i) && m.without == refusalIsFinal:
		m.step("S", "hears of a refusal by member", i, !s.off.has(i), func(s *roleState) {
			if s.try.refusedBy |= only(i); s.try.boundTo.is(i) {
				s.try.boundTo, s.sent = none, false
			}
			if s.ended.has(i) {
				s.try.cancelled, s.try.endNoted = true, true
			}
		})
	}
}

func (m *roleModel) logSteps() {
	s, t := m.from, &m.from.try
	if s.copied != *t {
		m.step("S", "has a friend store its notes", noNumber, due, func(s *roleState) { s.copied = s.try })
	}
	if !t.status.pending() {
		return
	}
	if !t.cancelled {
		m.step("S", "has a cancel or a deadline", noNumber, perhaps, func(s *roleState) { s.try.cancelled = true })
	}
	if m.mayHave(s) == 0 && (t.endNoted || t.cancelled && m.without == endIsNoted) {
		m.step("S", "calls the letter expired", noNumber, due, func(s *roleState) { s.try.status = expired })
	}
}

func (m *roleModel) faultSteps() {
	s := m.from
	lose := func(text string, count func(*roleFaults), then try) {
		m.step("S", text, noNumber, perhaps, func(s *roleState) {
			s.try, s.copied, s.sent = then, then, then.boundTo != none
			count(&s.spent)
		})
	}
	if s.spent.losses < m.losses {
		lose("loses its disk, and catches up", func(f *roleFaults) { f.losses++ }, s.copied)
	}
	if gap := func(f *roleFaults) { f.gaps++ }; s.spent.gaps < m.gaps {
		lose("loses the letter's notes, and is in doubt", gap, try{status: waiting, inDoubt: m.without != doubtAsksAll})
		lose("is half open or has lost the letter, and accepts its key again", gap, try{status: waiting, inDoubt: m.without != repeatAsksAll})
	}
	for i := range uint8(maxMembers) {
		if s.spent.changes < m.changes && s.listed != only(i) {
			m.step("the authority", "adds or removes member", i, perhaps, func(s *roleState) {
				s.former, s.listed = s.former|s.listed, s.listed^only(i)
				s.spent.changes++
			})
		}
	}
}

func (m *roleModel) judge(s *roleState) {
	if s.copied.status == expired {
		s.told = expired
	}
	takers := 0
	for _, v := range s.verdicts {
		if v == taken {
			takers++
		}
	}
	m.breaks(twoMembers, takers > 1)
	m.breaks(expiredAndTaken, takers > 0 && s.told == expired)
}

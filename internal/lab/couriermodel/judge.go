package couriermodel

import (
	"cmp"
	"slices"
)

// A promise is named by what breaks it.
type promise uint8

const (
	twice promise = 1 + iota
	outOfOrder
	falseOutcome
	needlessUnknown
	passedEarly
	notBrought
	stuckApart
	stuckTogether
)

func (p promise) String() string {
	return [...]string{
		"holds", "a letter is read twice", "a letter is read after a later one", "an outcome is false", "a letter is unknown, though nothing was lost",
		"a letter is passed before its deadline", "a fresh pouch does not bring a letter", "couriers cannot settle a letter", "ends that are on together cannot settle a letter",
	}[p]
}

func (s *state) breaks(p promise, broken bool) {
	if broken {
		s.broken = cmp.Or(s.broken, p)
	}
}

// offeredBefore is the order that readers are promised.
func offeredBefore(a, b number) bool { return a != onImage && (a < b || b == onImage) }

// judgeRead has a reader look at every moment.
func (r *run) judgeRead(s *state, n number) {
	s.breaks(twice, s.read[n])
	s.breaks(falseOutcome, s.told[n] == refused)
	for other := onImage; other < numbers; other++ {
		l := s.from.letters[other]
		s.breaks(outOfOrder, s.read[other] && offeredBefore(n, other))
		mayArrive := !l.left && !s.to.repeats[other] || s.to.judge(other, item{take, l.era, l.blank}) == undecided
		passes := other < n && !slices.Contains(s.read[other+1:n], true) // or it was judged when it was passed
		s.breaks(passedEarly, passes && l.stage == open && mayArrive && !s.overdue[other] && s.trays[other] != shut && s.spent.images == 0)
	}
	s.read[n] = true
}

func (r *run) judgeOutcome(s *state, n number, v verdict) {
	s.breaks(falseOutcome, v == taken && !s.read[n] && !s.to.repeats[n] || v == refused && s.read[n])
	s.breaks(needlessUnknown, v == unknown && s.spent.histories == 0 && (s.spent.disks == 0 || s.spent.strandings == 0))
	s.told[n] = v
}

// judgeProgress goes on from a state with no further fault: once with the ends together, and once with them apart.
func (r *run) judgeProgress(from *state) promise {
	together, apart := *from, *from
	together.to.mend()
	for n := onImage; n < numbers; n++ {
		for try := 0; together.from.letters[n].unsettled(); try++ {
			if try == 3 {
				return stuckTogether
			}
			r.talk(&together, n, true, true)
			together.giveUp()
		}
	}
	apart.to.mend()
	return cmp.Or(together.broken, r.judgeOneTrip(apart), r.judgeRounds(apart))
}

// giveUp cancels the letters that are overdue or shut out, or that a later one has passed.
func (s *state) giveUp() {
	for n := range s.from.letters {
		if l := &s.from.letters[n]; l.stage == open && !l.lost && (s.overdue[n] || s.trays[n] == shut || number(n) < s.from.heard) {
			l.stage = cancelled
		}
	}
}

// judgeOneTrip wants one pouch to bring each of its letters that has time, unless an end has lost what the other has heard.
// The first mail after a blind catch-up may take two. A courier that lies calls every letter overdue.
func (r *run) judgeOneTrip(s state) promise {
	if s.spent.histories+s.spent.images > 0 || s.spent.strandings > 0 && s.spent.disks > 0 {
		return 0
	}
	p, overdue := r.pack(&s), s.overdue
	for n := range overdue {
		overdue[n] = overdue[n] || r.liars && r.has(endsAgree)
	}
	if a := r.unpack(&s, p, overdue); s.to.blind && !s.to.cameSince {
		r.hear(&s, a)
		r.unpack(&s, r.pack(&s), overdue)
	}
	for n, it := range p.items {
		s.breaks(notBrought, it.ask == take && !s.overdue[n] && s.trays[n] == roomy && !s.read[n] && !s.to.repeats[n])
	}
	return s.broken
}

func (r *run) judgeRounds(s state) promise {
	for range 4 {
		if p := r.pack(&s); p != (pouch{}) {
			r.hear(&s, r.unpack(&s, p, s.overdue))
		}
		s.giveUp()
	}
	for _, l := range s.from.letters {
		s.breaks(stuckApart, l.unsettled() && l.carried)
	}
	return s.broken
}

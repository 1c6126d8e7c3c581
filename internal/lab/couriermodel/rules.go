package couriermodel

import (
	"cmp"
	"slices"
)

// A rule can be left out of a run, to show that it is needed.
type rule uint8

const (
	countsAsLeft    rule = 1 + iota // a letter in a pouch keeps its era for good
	noteIsSafe                      // and a friend has the note of that before the pouch goes
	stopAtPlain                     // a pouch ends before the first open letter with no wish
	passOverdue                     // a letter waits for each earlier one in its pouch, but not past that one's deadline
	lastIsListed                    // the destination's last stands in for the one that was heard only if the pouch names it
	mentionOthers                   // so it names the cancelled letters that went with no courier
	carryCancels                    // a cancel goes the way that its letter went
	namesBlind                      // a pouch counts after a blind catch-up only if it names that
	earlierSince                    // or if an earlier letter has come since
	endsAgree                       // a letter is passed only if the ends' clocks say that it is overdue too
	passShut                        // or if its tray is dormant or has long been full, and then by no other such letter
	takeUntilPassed                 // a letter can be taken for as long as others wait for it
	passRepeats                     // none waits for a letter whose key has a verdict
	laterImplies                    // a pouch that names a letter names the earlier ones of its boot too, as it has room for few
)

func (r *run) has(x rule) bool { return r.without != x }

// judge is the destination's table of verdicts.
func (d *destination) judge(n number, it item) verdict {
	oldBlank := it.blank != 0 && it.blank-1 != d.term
	switch v := d.verdicts[n]; {
	case d.unmarked[n]:
		return withheld
	case v == taken || d.repeats[n]:
		return taken
	case oldBlank || it.era != d.era:
		return unknown
	default:
		return v
	}
}

// consider is the same for a request and for a pouch.
func (r *run) consider(s *state, n number, it item, previous number) {
	d := &s.to
	switch {
	case d.judge(n, it) != undecided:
	case it.ask == cancel:
		d.verdicts[n], d.unmarked[n] = refused, d.stranded
	case it.ask == take && previous == d.last() && previous < n && (!d.stranded || it.blank != 0) && s.trays[n] != shut:
		d.verdicts[n], d.unmarked[n] = taken, d.stranded
		d.cameSince = d.blind
		r.judgeRead(s, n)
	}
}

// pack gives a pouch to a courier.
func (r *run) pack(s *state) (p pouch) {
	ended, wanted := false, false
	for n := range s.from.letters {
		l := &s.from.letters[n]
		switch {
		case !l.unsettled():
		case l.stage == open && !l.wish:
			ended = r.has(stopAtPlain)
		case l.stage == open && !ended:
			if !l.left {
				l.era, l.unsafe = s.from.era, !r.has(noteIsSafe)
			}
			l.left, l.carried = l.left || r.has(countsAsLeft), true
			p.items[n], wanted = item{take, l.era, l.blank}, true
		case l.stage == cancelled && l.carried && r.has(carryCancels):
			p.items[n], wanted = item{cancel, l.era, l.blank}, true
		case l.left && r.has(mentionOthers):
			p.items[n].ask = mention
		}
	}
	for n, later := numbers-1, false; n >= firstNumber; n-- {
		named := p.items[n].ask != nothing
		if later && !r.restarts && p.items[n].ask == mention {
			p.items[n].ask = nothing
		}
		later = later || named
	}
	if p.heard, p.blind = s.from.heard, s.from.blind; !wanted {
		return pouch{}
	}
	return p
}

// stale reports whether a pouch may lack a blank receipt on which a lost disk took a letter. Each catch-up here is blind.
func (r *run) stale(d *destination, p pouch, n number) bool {
	return r.has(namesBlind) && d.blind && p.blind != d.term && !(r.has(earlierSince) && d.cameSince && d.last() < n)
}

// names reports whether a pouch shows that its sender knew of a letter. The one on an image has a boot of its own.
func (r *run) names(p pouch, n number) bool {
	end := n + 1
	if n >= firstNumber && !r.restarts && r.has(laterImplies) {
		end = numbers
	}
	return slices.ContainsFunc(p.items[n:end], func(it item) bool { return it.ask != nothing })
}

// unpack has the destination do what the sender would, if it were there.
func (r *run) unpack(s *state, p pouch, overdue [numbers]bool) (a answer) {
	previous := p.heard
	if last := s.to.last(); r.names(p, last) || !r.has(lastIsListed) {
		previous = max(previous, last)
	}
	inLine := previous
	for i, it := range p.items {
		n := number(i)
		if it.ask == nothing || it.ask == mention {
			continue
		}
		after, passed := previous, s.trays[n] == shut && r.has(passShut)
		if passed {
			after = inLine
		}
		over := overdue[n] && (s.overdue[n] || !r.has(endsAgree))
		if r.stale(&s.to, p, n) && s.to.judge(n, it) == undecided {
			a.blind = s.to.term
		} else if it.ask == cancel || !overdue[n] || !over && r.has(takeUntilPassed) {
			r.consider(s, n, it, after)
		}
		if it.ask == take && !(over && r.has(passOverdue)) && !(s.to.repeats[n] && r.has(passRepeats)) {
			if inLine = max(inLine, n); !passed {
				previous = inLine
			}
		}
		a.verdicts[n] = s.to.judge(n, it)
	}
	if a.era, a.last = s.to.era, s.to.last(); a.last < p.heard {
		a.lost = p.heard
	}
	return a
}

// hear takes an answer of any age. A last that the sender lacks has it catch up first.
func (r *run) hear(s *state, a answer) {
	from := &s.from
	if from.blind = cmp.Or(a.blind, from.blind); from.letters[a.last].lost {
		for n := range from.letters {
			if l := &from.letters[n]; l.lost && l.stage == open && from.letters[onImage].stage != absent {
				l.stage = cancelled
			}
			from.letters[n].lost = false
		}
	}
	if a.era > from.era || a.era == from.era && a.lost == from.heard {
		from.era, from.heard = a.era, 0
	}
	if a.era == from.era {
		from.heard = max(from.heard, a.last)
	}
	for n, v := range a.verdicts {
		if l := &from.letters[n]; l.unsettled() && v != undecided && v != withheld {
			*l = letter{stage: settled}
			r.judgeOutcome(s, number(n), v)
		}
	}
}

// meet is a question and its answer.
func (r *run) meet(s *state) {
	s.from.heard = 0 // a last that is lost is forgotten
	r.hear(s, answer{era: s.to.era, last: s.to.last()})
}

// request makes one about a letter, just after meet. It reports false if that must wait for an earlier one to leave.
func (r *run) request(s *state, n number) (it item, previous number, ok bool) {
	from, l := &s.from, &s.from.letters[n]
	previous = from.heard
	for i, before := range from.letters[:n] {
		if before.unsettled() && before.stage == open && l.stage == open {
			if previous = max(previous, number(i)); !before.left {
				return it, 0, false
			}
		}
	}
	if !l.left {
		l.era, l.left = from.era, l.stage == open
	}
	r.keepBlank(s)
	if l.stage == cancelled {
		return item{cancel, l.era, l.blank}, 0, true
	}
	return item{take, l.era, l.blank}, previous, true
}

// keepBlank gives a stranded destination's receipt to the letters that have left.
func (r *run) keepBlank(s *state) {
	if !s.to.stranded {
		return
	}
	for n := range s.from.letters {
		if l := &s.from.letters[n]; l.unsettled() && l.left && l.era == s.to.era && l.blank == 0 {
			l.blank = s.to.term + 1
		}
	}
}

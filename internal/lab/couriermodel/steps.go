package couriermodel

// A step is one transition. Its text has a place for the number, if there is one.
type step struct {
	text string
	n    number
}

// A stepper tries a step on a copy of a state, if it is possible.
type stepper func(text string, n number, possible bool, change func(*state))

func (r *run) steps(s *state, visit func(step, *state)) {
	var next state
	try := func(text string, n number, possible bool, change func(*state)) {
		if possible {
			next = *s
			change(&next)
			visit(step{text, n}, &next)
		}
	}
	for n := onImage; n < firstNumber+r.letters; n++ {
		r.clientSteps(s, n, try)
		r.directSteps(s, n, try)
	}
	r.courierSteps(s, try)
	r.destinationFaults(s, try)
	r.senderFaults(s, try)
}

func (r *run) clientSteps(s *state, n number, try stepper) {
	l, onAnImage := s.from.letters[n], s.from.letters[firstNumber].lost
	inTurn := n == onImage && onAnImage || s.spent.images == 0 && (n == firstNumber || n > firstNumber && s.from.letters[n-1].stage != absent)
	try("S accepts letter %d", n, l.stage == absent && inTurn, func(s *state) { s.from.letters[n] = letter{stage: open, wish: r.allWish} })
	try("S accepts letter %d with a key that only D remembers", n, l.stage == absent && inTurn && s.spent.repeats < r.repeats, func(s *state) {
		s.spent.repeats++
		s.from.letters[n], s.to.repeats[n] = letter{stage: open, wish: r.allWish}, true
	})
	try("the tray for letter %d is emptied", n, s.trays[n] == shut, func(s *state) { s.trays[n] = emptied })
	if l.stage != open || l.lost {
		return
	}
	try("S is asked for couriers for letter %d", n, !l.wish, func(s *state) { s.from.letters[n].wish = true })
	try("S cancels letter %d", n, s.spent.cancels < r.cancels, func(s *state) {
		s.spent.cancels++
		s.from.letters[n].stage = cancelled
	})
	try("the deadline of letter %d passes", n, !s.overdue[n] && s.spent.deadlines < r.deadlines, func(s *state) {
		s.spent.deadlines++
		s.overdue[n] = true
	})
	try("the tray for letter %d has long been full", n, s.spent.trays < r.trays, func(s *state) {
		s.spent.trays++
		s.trays[n] = shut
	})
	try("S sees that of letter %d", n, s.overdue[n], func(s *state) { s.from.letters[n].stage = cancelled })
}

func (r *run) directSteps(s *state, n number, try stepper) {
	for reach, text := range [...]string{"S meets D, and its request on letter %d is lost", "D gets a request on letter %d from S", "D answers S about letter %d"} {
		try(text, n, s.from.letters[n].unsettled(), func(s *state) { r.talk(s, n, reach > 0, reach > 1) })
	}
}

func (r *run) talk(s *state, n number, arrives, answered bool) {
	r.meet(s)
	it, previous, ok := r.request(s, n)
	if ok && arrives {
		r.consider(s, n, it, previous)
	}
	if a := (answer{era: s.to.era, last: s.to.last()}); ok && answered {
		a.verdicts[n] = s.to.judge(n, it)
		r.hear(s, a)
	}
}

func (r *run) courierSteps(s *state, try stepper) {
	for c := range r.couriers {
		p := s.pouches[c]
		try("S gives courier %d a pouch", c+1, true, func(s *state) { s.pouches[c] = r.pack(s) })
		try("courier %d brings D its pouch", c+1, p != pouch{}, func(s *state) { s.answer = r.unpack(s, p, s.overdue) })
		try("courier %d brings D its pouch, and loses the answer", c+1, p != pouch{}, func(s *state) { r.unpack(s, p, s.overdue) })
		for n := range numbers {
			try("a courier brings D a pouch, and says that letter %d is overdue", n, r.liars && p.items[n].ask == take, func(s *state) {
				var overdue [numbers]bool
				overdue[n] = true
				s.answer = r.unpack(s, p, overdue)
			})
		}
	}
	try("a courier brings S the answer", 0, s.answer != answer{}, func(s *state) { r.hear(s, s.answer) })
	try("S reads D's era in the directory", 0, s.from.era != s.to.era, func(s *state) { r.hear(s, answer{era: s.to.era}) })
}

func (d *destination) mend() { d.stranded, d.unmarked = false, [numbers]bool{} }

func (d *destination) catchUp() {
	for n, gone := range d.unmarked {
		if gone {
			d.verdicts[n] = undecided
		}
	}
	d.term, d.blind, d.cameSince = d.term+1, true, false
	d.mend()
}

func (r *run) destinationFaults(s *state, try stepper) {
	try("D's friends stop writing", 0, !s.to.stranded && s.spent.strandings < r.strandings, func(s *state) {
		s.spent.strandings++
		s.to.stranded = true
	})
	try("D's friends write again", 0, s.to.stranded, func(s *state) { s.to.mend() })
	try("D loses its disk, and catches up", 0, s.spent.disks < r.disks, func(s *state) {
		s.spent.disks++
		s.to.catchUp()
	})
	for from := onImage; from <= firstNumber+r.letters; from++ {
		try("D begins an era, and has lost its verdicts from letter %d on", from, s.spent.histories < r.histories, func(s *state) {
			s.spent.histories++
			s.to.catchUp()
			s.to.era, s.to.blind = s.to.era+1, false
			clear(s.to.verdicts[from:])
		})
	}
}

func (r *run) senderFaults(s *state, try stepper) {
	each := func(s *state, change func(*letter)) {
		for n := range s.from.letters {
			if l := &s.from.letters[n]; l.stage != absent {
				change(l)
			}
		}
	}
	try("S goes back to an image with no letter", 0, s.spent.images < r.images, func(s *state) {
		s.spent.images++
		s.from.heard = 0
		each(s, func(l *letter) { l.lost = true })
	})
	try("S loses its disk, with the notes that had no copy", 0, s.spent.unsafeNotes < r.unsafeNotes, func(s *state) {
		s.spent.unsafeNotes++
		each(s, func(l *letter) { l.left, l.carried = l.left && !l.unsafe, l.carried && !l.unsafe })
	})
	try("S loses every copy of its notes, so its letters are orphans", 0, s.spent.notes < r.notes, func(s *state) {
		s.spent.notes++
		each(s, func(l *letter) { l.wish, l.carried = false, false })
	})
}

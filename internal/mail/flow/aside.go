package flow

// A name that does not answer is mostly off, but a faulty relay may be swallowing its bodies. So now and then a small
// check goes with a repeat, as a signal. If only that is answered, repeats shun each relay of the way in turn.
const (
	checkEvery = 4 // timeouts
	mostAside  = 32
)

type search struct {
	check   uint32 // its serial, plus 1
	suspect bool   // a check was answered, and no body since
	tried   int    // repeats, while it is
	aside   uint8  // the hop that the last datagram to be acknowledged went aside at, or 0
	asided  int    // datagrams, so that some try the usual way again
	same    uint8  // the way of a question that has just been answered, plus 1
}

// NeedsCheck reports whether a check should go with the repeat that is due. An outage that has just ended needs no other explanation.
func (p *Path[T]) NeedsCheck() bool {
	return p.probe && !p.suspect && p.quickTries == 0 && p.timeouts%checkEvery == checkEvery-1
}

// Checked records the serial of a check.
func (p *Path[T]) Checked(serial uint32) { p.check = serial + 1 }

// nextAside returns the hop at which the next datagram goes aside, or 0.
func (p *Path[T]) nextAside() uint8 {
	const straightEvery = 16 // datagrams
	if same := p.same; same != 0 {
		p.same = 0
		return same - 1
	}
	// A search goes straight more often, since only such a datagram follows a trail that has been laid meanwhile.
	if p.asided++; p.suspect && p.asided%checkEvery != 0 {
		p.tried++
		return uint8(p.tried % mostAside)
	}
	if p.suspect || p.asided%straightEvery == 0 {
		return 0
	}
	return p.aside
}

// reached takes word of a datagram that went aside at that hop. Once one has gone straight, all do again.
func (s *search) reached(aside uint8) {
	if s.suspect || aside == 0 {
		s.aside = aside
	}
	s.suspect, s.tried = false, 0
}

// Moved says that there is a new way to the name. What went aside on the old one would miss it.
func (p *Path[T]) Moved() { p.search = search{} }

// tries is what the wait before the next repeat goes by. The first round of a search does not back off.
func (p *Path[T]) tries() int {
	if p.suspect && p.tried < mostAside {
		return 0
	}
	return p.timeouts
}

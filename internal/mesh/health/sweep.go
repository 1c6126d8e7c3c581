package health

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/timers"
	"harborline.example/voltmesh/internal/wire"
)

// A try at a name is a glance at the directory, and then a question. A node of v0.6 ignores that, so a probe, which every
// release answers, follows each question but the first. A name is silent once a few tries have failed, but a try on a slow way
// fails only if the directory no longer lists the name.
const (
	mostMisses = 3
	// Between tries, a node that has just lost its links can find new anchors.
	missPause, slowPause = 2 * time.Second, 20 * time.Second

	// The window is how many names are under way. It grows with each answer, and shrinks with each that has met a queue.
	leastWindow, firstWindow, mostWindow = 8, 64, 2048
	growth, shrinkage                    = 0.25, 1
)

// A State is what a sweep has found out about a name.
type State uint8

// The states.
const (
	Waiting  State = iota // for its turn or its answer
	Answered              // it has a report
	Earlier               // it is up, and runs a release that makes none
	Silent
	states
)

func (s State) String() string { return [...]string{"waiting", "answered", "earlier", "silent"}[s] }

// A Node is one name of a sweep.
type Node struct {
	Name   identity.Name
	State  State
	Report *Report // if it has answered
}

// A step is what an entry waits for.
type step uint8

const (
	resting step = iota // for its next try, unless it is settled
	glancing
	asking
	deferred // a slow link has put its question off
	probing
)

type entry struct {
	timers.Timer
	Node
	address       relay.Address
	asked         wire.ID // by its last glance
	key           identity.ExchangeKey
	step          step
	tries, misses int
	questions     int  // that have had no answer in time
	slow          bool // the way to it has a slow link
	inWindow      bool
}

type sweep struct {
	*Service
	challenge    challenge
	began, until time.Duration

	all    []entry
	byID   map[wire.ID]*entry
	counts [states]int

	ready    []*entry // for a try
	timed    timers.Heap[*entry]
	window   float64
	flying   int
	glances  map[wire.ID]int // under way, by who was asked
	glanceAt time.Duration
}

// newSweep shuffles the names, so that no town's links get all questions at once, and a short sweep favours no name.
// Near ones go first, so that an office behind a slow radio sees its own village at once.
func newSweep(s *Service, now, until time.Duration, names []identity.Name) *sweep {
	seed := s.random()
	w := &sweep{Service: s, challenge: challenge(seed[:]), began: now, until: until, all: make([]entry, len(names)), byID: map[wire.ID]*entry{}, window: firstWindow, glances: map[wire.ID]int{}}
	w.counts[Waiting] = len(names)
	var far []*entry
	for _, i := range identity.Dice(s.random()).Perm(len(names)) {
		e := &w.all[i]
		if e.Name, e.address.ID = names[i], names[i].ID(); w.byID[e.address.ID] != nil { // the authority gives no ID twice
			w.settle(e, Silent)
			continue
		}
		if w.byID[e.address.ID] = e; e.Name == s.self.Certificate.Name || s.directory.Near(e.address.ID) {
			w.ready = append(w.ready, e)
		} else {
			far = append(far, e)
		}
	}
	w.ready = append(w.ready, far...)
	return w
}

func (w *sweep) advance(now time.Duration) (next time.Duration) {
	if w.counts[Waiting] == 0 || !w.MayAsk() {
		w.until = min(w.until, now)
	}
	if now >= w.until {
		w.byID, w.ready = nil, nil
		return wire.Never
	}
	for w.timed.Next() <= now {
		w.timeOut(now, w.timed.Pop())
	}
	for len(w.ready) > 0 && w.flying < int(w.window) {
		if now < w.glanceAt {
			return min(w.timed.Next(), w.glanceAt)
		}
		e := w.ready[0]
		if w.ready = w.ready[1:]; e.State == Waiting {
			w.try(now, e)
		}
	}
	if w.counts[Waiting] == 0 {
		w.until = now
	}
	return w.timed.Next()
}

// move has an entry wait until a time. It leaves the window on a slow way, and for the questions after its first.
// That would otherwise fill with names that are slow or have just gone off.
func (w *sweep) move(e *entry, to step, until time.Duration) {
	count := func(by int) {
		if e.inWindow {
			w.flying += by
		}
		if e.step == glancing {
			w.glances[e.asked] += by
		}
	}
	count(-1)
	e.step, e.inWindow = to, !e.slow && (to == glancing || to == asking && e.questions == 0)
	count(1)
	w.timed.Set(e, until)
}

func (w *sweep) settle(e *entry, state State) {
	w.move(e, resting, wire.Never)
	w.counts[e.State]--
	w.counts[state]++
	e.State = state
}

func (w *sweep) try(now time.Duration, e *entry) {
	if e.Name == w.self.Certificate.Name {
		e.key = w.self.Certificate.Keys.Exchange
		w.ask(now, e)
		return
	}
	asked, wait, pause := w.directory.Glance(now, e.address.ID, e.tries, w.glances)
	e.asked, e.tries, e.slow, w.glanceAt = asked, e.tries+1, e.slow || pause > 0, now+pause
	w.move(e, glancing, now+wait)
}

func (w *sweep) ask(now time.Duration, e *entry) {
	payload, wait := append([]byte{relay.HealthQuestion}, w.challenge[:]...), w.directory.Patience(now, e.address)
	if e.questions > 0 {
		payload = w.self.Notices.Decree(identity.HealthDecree, string(w.self.Certificate.Name)).Append(payload)
	}
	if e.slow = e.slow || w.relay.Limit(e.address).Thin > field.MostRoomy; e.slow {
		wait += slowPause
	}
	w.move(e, asking, now+wait)
	w.relay.Send(now, &relay.Packet{Kind: relay.Bulk, Upkeep: true, Repeat: e.questions > 0, To: e.address, FromAnchors: w.directory.Anchors(), Payload: payload})
}

func (w *sweep) timeOut(now time.Duration, e *entry) {
	if e.step == asking {
		e.questions++
	}
	switch {
	case e.step == resting:
		w.ready = append(w.ready, e)
	case e.step == deferred:
		w.ask(now, e)
	case e.step == asking && e.questions > 1:
		w.move(e, probing, now+w.directory.Probe(now, e.address)+time.Duration(wire.Bit(e.slow, 1))*slowPause)
	case e.slow:
		w.move(e, resting, now+slowPause)
	default:
		w.miss(now, e)
	}
}

func (w *sweep) miss(now time.Duration, e *entry) {
	if e.misses++; e.misses >= mostMisses {
		w.settle(e, Silent)
	} else {
		w.move(e, resting, now+missPause)
	}
}

// adapt also gives way if processors are short, as the office's own may be: each name costs it two public-key steps.
func (w *sweep) adapt(now time.Duration, congested bool) {
	if congested || w.directory.Busy(now) {
		w.window = max(leastWindow, w.window-shrinkage)
	} else if 2*w.flying >= int(w.window) {
		w.window = min(mostWindow, w.window+growth)
	}
}

// Glancing implements directory.Glancer.
func (w *sweep) Glancing(id wire.ID) bool {
	e := w.byID[id]
	return e != nil && e.tries > 0 && e.State != Answered
}

// Sighted implements directory.Glancer.
func (w *sweep) Sighted(now time.Duration, s directory.Sight) {
	e, c := w.byID[s.Address.ID], s.Record.Certificate
	switch {
	case e.questions > 1 && s.OfEarlier && c.Name == e.Name:
		w.adapt(now, s.Congested)
		w.settle(e, Earlier)
	case e.step == probing && s.Itself: // it is up, and only its answers were lost
		w.move(e, resting, now+missPause)
	case e.step != glancing:
	case s.Absent || c.Name != "" && c.Name != e.Name:
		w.miss(now, e)
	case c.Name == "": // it is listed, and the landmark seeks its record
		w.move(e, glancing, now+missPause)
	default:
		e.address, e.key = s.Address, c.Keys.Exchange
		w.ask(now, e)
	}
}

func (w *sweep) hearTurn(now time.Duration, t relay.Turn) {
	e := w.byID[t.To]
	if e == nil || e.State != Waiting || e.key == (identity.ExchangeKey{}) {
		return
	}
	if e.slow = true; t.Crossed {
		w.move(e, asking, now+t.Wait+slowPause)
	} else {
		w.move(e, deferred, now+max(t.Wait, time.Second))
	}
}

// hearAnswer takes one that is late too.
func (w *sweep) hearAnswer(now time.Duration, p *relay.Packet, in *wire.Reader) {
	e, nonce := w.byID[p.From], append(w.challenge[:], in.Take(saltSize)...)
	if e == nil || e.State == Answered || in.Err() != nil {
		return
	}
	aead, err := cipherOf(w.self, e.key, e.Name)
	if err != nil {
		return
	}
	text, err := aead.Open(nil, nonce, in.Rest(), nil)
	in = wire.NewReader(text)
	if report := readReport(in); err == nil && in.Err() == nil {
		w.adapt(now, p.Congested)
		e.Report = &report
		w.settle(e, Answered)
	}
}

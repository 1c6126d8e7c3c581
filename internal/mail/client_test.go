package mail

import (
	"bytes"
	"errors"
	"fmt"
	"time"
)

// A client reads everything, as soon as it can, with cursors that it keeps across its node's restarts.
type client struct {
	inboxGrew, outcomesGrew    bool
	inboxCursor, outcomeCursor string
	away                       bool // it does not read
	hoarding                   bool // it does not acknowledge
	read                       []Message
	outcomes                   map[string][]seen
}

type seen struct {
	Outcome
	at time.Duration
}

// A sending is one offer and its answer.
type sending struct {
	Offer
	from     *station
	to       *station
	at       time.Duration
	boot     bootID // of its sender
	answered bool
	Accepted
	acceptedAt time.Duration
	err        error
}

func (s *station) poll() {
	w := s.w
	for s.inboxGrew && !s.away {
		list, next, err := s.box.Inbox(s.inboxCursor, 7)
		if errors.Is(err, ErrCatchingUp) && s.inboxCursor == "" && s.box.awaitsKeeper() {
			s.inboxGrew = false
			break
		}
		if err != nil {
			w.t.Fatalf("%s: inbox: %v", s.name, err)
		}
		s.inboxCursor, s.inboxGrew, s.read = next, len(list) > 0, append(s.read, list...)
		for _, m := range list {
			w.logf("%s reads %s", s.name, m.ID)
			if s.box.store.Copies() == 1 {
				s.alone[m.From] = true
			}
		}
		if len(list) > 0 && !s.hoarding {
			s.later(w.upTo(200*ms), func() { s.box.Ack(w.now, next, func(error) {}) })
		}
	}
	for s.outcomesGrew {
		list, next, err := s.box.Outcomes(s.outcomeCursor, 7)
		if err != nil {
			w.t.Fatalf("%s: outcomes: %v", s.name, err)
		}
		s.outcomeCursor, s.outcomesGrew = next, len(list) > 0
		for _, o := range list {
			if s.outcomes == nil {
				s.outcomes = map[string][]seen{}
			}
			w.logf("%s sees %v", s.name, o)
			s.outcomes[o.ID] = append(s.outcomes[o.ID], seen{o, w.now})
		}
	}
}

// reconnect is a client's first call after a start, which is refused while the node catches up.
func (s *station) reconnect() {
	if s.box.Outcomes(s.outcomeCursor, 0); !s.away {
		s.box.Inbox(s.inboxCursor, 0)
	}
}

// forgetCursor makes the client one that cannot vouch for its node's disk.
func (s *station) forgetCursor() { s.inboxCursor, s.outcomeCursor = "", "" }

func (s *station) comeBack() {
	s.away = false
	s.do(func() {})
}

func (s *station) offer(to *station, o Offer) *sending {
	o.To = to.name
	m := &sending{Offer: o, from: s, to: to, at: s.w.now, boot: s.box.self.boot}
	m.try()
	return m
}

func (s *station) mail(to *station, body string, deadline time.Duration) *sending {
	return s.offer(to, Offer{Body: []byte(body), Deadline: deadline})
}

func (m *sending) try() {
	w := m.from.w
	m.from.do(func() {
		m.from.box.Send(w.now, m.Offer, func(a Accepted, err error) {
			w.logf("%s offered %.12q to %s: %v %v", m.from.name, m.Body, m.To, a, err)
			m.answered, m.Accepted, m.err, m.acceptedAt = true, a, err, w.now
		})
	})
}

// state is the message's state and reason, as its sender gives them now.
func (m *sending) state() string {
	o, err := m.from.box.Sent(m.ID)
	switch {
	case err != nil:
		return fmt.Sprintf("%v (the offer's answer: %v)", err, m.err)
	case o.State == Failed:
		return string(o.Reason)
	}
	return string(o.State)
}

func (m *sending) arrivals() (n int) {
	for _, got := range m.to.read {
		if got.ID == m.ID && got.From == m.from.name && bytes.Equal(got.Body, m.Body) {
			n++
		}
	}
	return n
}

// expectAtDeadline checks that a message is pending until its deadline, and what it is just after.
func (m *sending) expectAtDeadline(state string, arrivals int) {
	w := m.from.w
	w.t.Helper()
	w.run(m.at + m.Deadline - w.now - time.Second)
	m.expect("pending", arrivals)
	if w.run(3 * time.Second); m.state() == "pending" {
		w.t.Fatalf("%.20q is still pending, 2 s after its deadline", m.Body)
	}
	w.run(27 * time.Second)
	m.expect(state, arrivals)
}

func (m *sending) expect(state string, arrivals int) {
	t := m.from.w.t
	t.Helper()
	if m.state() != state || m.arrivals() != arrivals {
		t.Fatalf("%.20q is %s and arrived %d times; want %s and %d", m.Body, m.state(), m.arrivals(), state, arrivals)
	}
}

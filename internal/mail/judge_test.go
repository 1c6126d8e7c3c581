package mail

import (
	"fmt"
	"slices"
	"time"
)

// outwait checks that what has not settled by now was given up for a reason, never arrives, and settles on time.
func (s *search) outwait() {
	var open []*sending
	for _, m := range s.offers {
		if state := m.state(); state == "unconfirmed" {
			s.t.Errorf("%s is still unconfirmed, 30 s after all was mended", m.ID)
		} else if state == "pending" {
			if open = append(open, m); !s.disownedSince(m) && !s.unordered(m) && !s.seemedDue(m) {
				s.t.Errorf("%s is still pending, 30 s after all was mended", m.ID)
			}
		}
	}
	arrivals := func() (n int) {
		for _, m := range open {
			n += m.arrivals()
		}
		return n
	}
	before := arrivals()
	if s.run(time.Hour + 30*time.Second); arrivals() != before {
		s.t.Error("mail arrived more than 30 s after all was mended")
	}
	for _, m := range open {
		onTime := func(o seen) bool { return o.at <= m.acceptedAt+m.Deadline+2*time.Second }
		if !s.skewed[m.from] && !slices.ContainsFunc(m.from.outcomes[m.ID], onTime) {
			s.t.Errorf("%s had no outcome within 2 s of its deadline", m.ID)
		}
	}
}

func (s *search) judge() {
	s.outwait()
	s.judgeReads()
	for _, m := range s.offers {
		if m.answered && m.err == nil {
			s.judgeAccepted(m)
		}
	}
	// Whatever happened, new mail flows, old keys are remembered, and then everything falls silent.
	var fresh []*sending
	for _, m := range s.offers {
		if again := *m; m.ID != "" && !s.erasable(m) {
			again.ID = ""
			if again.try(); again.ID != m.ID {
				s.t.Errorf("repeating %s gave %q, %v", m.ID, again.ID, again.err)
			}
		}
	}
	for _, from := range s.nodes {
		for _, to := range s.nodes {
			fresh = append(fresh, s.send(from, to, time.Hour))
		}
	}
	s.run(2 * time.Minute)
	for _, m := range fresh {
		m.expect("delivered", 1)
	}
	s.judgeReads()
	for _, node := range s.nodes {
		status := node.box.Status()
		if node.alarm.armed() || status.Pending+status.Unconfirmed > 0 || len(status.Keepers) != min(2, len(node.friends)) {
			s.t.Errorf("%s is not at rest: timer %v, %+v", node.name, node.alarm.armed(), status)
		}
	}
}

// erasable reports whether the only copy of a message may have been lost.
func (s *search) erasable(m *sending) bool { return m.Copies == 1 && s.predatesLoss(m, m.from) }

// forgettable reports whether the only record that a message was taken may have been lost.
func (s *search) forgettable(m *sending) bool { return m.at <= s.erased[[2]*station{m.from, m.to}] }

// doubted reports whether a node may have been unsure of its own history.
func (s *search) doubted(node *station) bool { return node.blind || node.hid && s.lostAt[node] != 0 }

// disownedSince reports whether a message's destination has, since the offer, told its sender that history is missing.
func (s *search) disownedSince(m *sending) bool {
	return s.doubted(m.to) && m.at < s.disowned[[2]*station{m.from, m.to}]
}

// passed reports whether a message may have made way for other mail while its destination's history was missing.
// Only later mail is meant to have that effect.
func (s *search) passed(m *sending) bool {
	others := s.offers[slices.Index(s.offers, m):]
	return s.disownedSince(m) && slices.ContainsFunc(others, func(o *sending) bool {
		return o != m && o.from == m.from && o.to == m.to && o.at <= s.disowned[[2]*station{m.from, m.to}]+5*time.Second
	})
}

// seemedDue reports whether a message's sender may have taken a step of its clock for time spent switched off.
func (s *search) seemedDue(m *sending) bool {
	return m.at <= s.leaptAt[m.from] && m.boot != m.from.box.self.boot
}

// unordered reports whether a message's sender may have lost the knowledge of where it stands among its other mail.
func (s *search) unordered(m *sending) bool {
	return s.lostAt[m.from] != 0 && s.doubted(m.from) && slices.ContainsFunc(s.offers, func(other *sending) bool {
		return other.from == m.from && other.to == m.to && other.boot != m.boot
	})
}

// predatesLoss reports whether a message was offered before that node last lost its disk.
func (s *search) predatesLoss(m *sending, node *station) bool { return m.at <= s.lostAt[node] }

// offerOf is the index of the offer that a message says it is.
func (s *search) offerOf(got Message) (i int) {
	if _, err := fmt.Sscanf(string(got.Body[:min(8, len(got.Body))]), "%d:", &i); err != nil {
		s.t.Fatalf("%s has a body that nobody sent", got.ID)
	}
	return i
}

func (s *search) judgeReads() {
	for _, node := range s.nodes {
		last, read := map[*station]int{}, map[int]bool{}
		for _, got := range node.read {
			i := s.offerOf(got)
			m := s.offers[i]
			switch {
			case m.to != node || m.from.name != got.From || string(m.Body) != string(got.Body) || m.ID != "" && m.ID != got.ID:
				s.t.Errorf("%s read %s, which is not what was sent", node.name, got.ID)
			case m.err != nil:
				s.t.Errorf("%s was refused (%v), and arrived", got.ID, m.err)
			case s.forgettable(m):
			case read[i]:
				s.t.Errorf("%s arrived twice at %s", got.ID, node.name)
			case i < last[m.from] && !(s.predatesLoss(m, node) && (node.blind || node.hid)) && !s.erasable(m):
				s.t.Errorf("%s arrived out of order at %s", got.ID, node.name)
			}
			read[i], last[m.from] = true, max(i, last[m.from])
		}
	}
}

func (s *search) judgeAccepted(m *sending) {
	history, arrived := m.from.outcomes[m.ID], m.arrivals() > 0
	if s.forgettable(m) {
		if state := m.state(); state == "pending" || state == "unconfirmed" {
			s.t.Errorf("%s is still %s", m.ID, state)
		}
		return
	}
	for i, o := range history {
		switch {
		case o.State == Delivered && !arrived, o.Reason == Expired && arrived:
			s.t.Errorf("%s was %v, and arrived: %v", m.ID, o, arrived)
		case o.Reason == Unknown && !s.doubted(m.to):
			s.t.Errorf("%s is unknown, though no history was in doubt", m.ID)
		case o.State == Failed && o.at < m.at+m.Deadline && !s.skewed[m.from]:
			s.t.Errorf("%s failed early", m.ID)
		case i > 0 && history[i-1].Reason != Unconfirmed && !s.predatesLoss(m, m.from), i > 1 && !s.predatesLoss(m, m.from):
			s.t.Errorf("%s changed after it was settled: %v", m.ID, history)
		}
	}
	switch state := m.state(); {
	case state == "delivered" && !arrived, state == "expired" && arrived:
		s.t.Errorf("%s is %s, and arrived: %v", m.ID, state, arrived)
	case state == "expired" && m.Deadline == time.Hour && !s.seemedDue(m) &&
		!s.unordered(m) && !s.predatesLoss(m, m.to) && !s.passed(m):
		s.t.Errorf("%s was given up", m.ID)
	case state == "pending" || state == "unconfirmed":
		s.t.Errorf("%s is still %s, 30 s after its deadline", m.ID, state)
	case s.erasable(m):
	case state != "delivered" && state != "expired" && state != "unknown":
		s.t.Errorf("%s is lost: %s", m.ID, state)
	case !slices.ContainsFunc(history, func(o seen) bool { return o.Reason != Unconfirmed }),
		history[len(history)-1].Reason == Unconfirmed && history[len(history)-1].at > s.lostAt[m.from]:
		s.t.Errorf("%s is %s, but the feed of outcomes says %v", m.ID, state, history)
	}
}

package mail

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/post"
)

// A station is its box's post office, over a network that loses, repeats and delays datagrams.

func (w *world) find(name identity.Name) *station {
	for _, s := range w.nodes {
		if s.name == name {
			return s
		}
	}
	return nil
}

func (s *station) Locate(_ time.Duration, to identity.Name) (uint64, bool) {
	era, ok := s.known[to]
	if !ok {
		s.lookUp(to)
	}
	return era, ok
}

func (s *station) Unanswered(_ time.Duration, to identity.Name) { s.lookUp(to) }

// lookUp finds a record that may be out of date, and sometimes finds that of a node that is gone.
func (s *station) lookUp(name identity.Name) {
	w, to := s.w, s.w.find(name)
	s.later(w.upTo(4*w.delay), func() {
		if to == nil || len(to.published) == 0 || w.hops(s.index, to.index) < 0 && w.chance(0.8) {
			return
		}
		era := to.published[len(to.published)-1]
		if w.chance(0.1) {
			era = to.published[w.rand.IntN(len(to.published))]
		}
		if old, ok := s.known[name]; !ok || old != era {
			s.known[name] = era
			s.box.Reachable(w.now, name)
		}
	})
}

func (s *station) Beside(name identity.Name) bool {
	to := s.w.find(name)
	return to != nil && s.w.hops(s.index, to.index) >= 0
}

func (s *station) Near(time.Duration, identity.Name) bool { return false }
func (s *station) Queued(identity.Name) int               { return 0 }

func (s *station) Carried(identity.Name) (given, gone uint64) { return 0, 0 }

func (s *station) SendVia(now time.Duration, via, to identity.Name, payload []byte) bool {
	if s.w.works(s.index, s.w.find(via).index) {
		s.later(s.w.upTo(10*s.w.delay), func() { s.Send(now, to, post.Keeping, payload) })
	}
	return true
}

func (s *station) Send(_ time.Duration, name identity.Name, class post.Class, payload []byte) {
	w, to := s.w, s.w.find(name)
	if len(payload) > post.MaxPayload {
		w.t.Fatalf("a datagram of %d bytes", len(payload))
	}
	if to == nil {
		return
	}
	hops := w.hops(s.index, to.index)
	if class == post.Signal && payload[0] == kindReceipt && s.box.store.Copies() == 1 {
		s.alone[name] = true
	}
	d := post.Datagram{From: s.name, Class: class, Hops: hops, Payload: slices.Clone(payload)}
	if tracing {
		w.logf("  %s > %s (%d hops) %s", s.name, name, hops, describe(d))
	}
	if _, ok := s.known[name]; hops < 0 || !ok && to != s && !s.linkUp[to.index] || w.filter != nil && !w.filter(s, to, &d) {
		return
	}
	for again := !w.chance(w.loss); again; again = w.chance(w.duplication) {
		delay := time.Duration(hops) * (w.delay/4 + w.upTo(w.delay/2))
		if w.chance(w.lateness) {
			delay += w.upTo(40 * time.Second)
		}
		to.receiveAfter(delay, d)
	}
}

func (s *station) receiveAfter(delay time.Duration, d post.Datagram) {
	d.Payload = slices.Clone(d.Payload)
	s.w.after(delay, func() {
		s.do(func() {
			s.known[d.From] += 0 // a datagram brings its sender's address, but no era
			s.box.Receive(s.w.now, d)
		})
	})
}

func describe(d post.Datagram) string {
	if d.Class >= post.Keeping {
		return fmt.Sprintf("keeper %x", d.Payload[:min(len(d.Payload), 48)])
	}
	if c, err := decodeReceipt(d.Payload); err == nil {
		return fmt.Sprintf("receipt %+v", c)
	}
	if g, err := decodeLanding(d.Payload); err == nil {
		return fmt.Sprintf("landing %+v", g)
	}
	q, _ := decodeRequest(d.Payload)
	p := q.piece
	if q.piece = nil; p != nil {
		return fmt.Sprintf("piece %d after %d serial %d index %d %+v", p.number, p.after, p.serial, p.index, q)
	}
	return fmt.Sprintf("probe %+v", q)
}

package link

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A friend that was restored from an old backup may not know this node, and then heeds none of its dials. So some of
// those go with a call, which has this node's certificate and a proof of the friendship. It gets no reply.

const (
	dialsBeforeCall = 4
	callGap         = idleRedial - firstRedial // so each idle dial has one, and others leave most of the budget to dials
	// Calls are long, so they wait for no turn, which would hold up dials. All together take this part of what tries may.
	callShare = 4
	// Calls are looked at no more often, which bounds the signatures that a stranger can have checked.
	callRest = 10 * time.Millisecond
)

// calls are a Set's part in that.
type calls struct {
	// Proof, if set, returns what shows a friend that this node is one, or nil.
	Proof func(friend identity.Name) []byte
	// Called, if set, takes a call of a member that has no link. The proof is valid only during the call.
	Called func(now time.Duration, from identity.Certificate, proof []byte)

	callAt time.Duration // none is looked at before this
}

func (l *Link) call(now time.Duration, addresses []Endpoint) {
	h, s := &l.handshake, l.set
	if s.Proof == nil || h.dials < dialsBeforeCall || now < h.callAt {
		return
	}
	proof := s.Proof(l.Friend.Name)
	packet := append(s.self.Certificate.Append([]byte{version | kindCall}), proof...)
	if now < h.calledAt+callShare*s.upkeep.cost(s.down()*len(packet)) {
		return
	}
	gap := longestIdle
	for _, to := range addresses {
		gap = min(gap, to.Transport().idleGap())
	}
	h.callAt, h.calledAt = now+max(callGap, gap), now
	for _, to := range addresses {
		if proof != nil && len(packet) <= to.Transport().MTU && s.owed(to) <= nearlyWhole && l.mayEmit(now, to, len(packet)) {
			s.handler.Transmit(to, packet)
		}
	}
}

func (s *Set) down() (links int) {
	for l := range s.All() {
		if !l.state.InCircuit() {
			links++
		}
	}
	return links
}

func (s *Set) receiveCall(now time.Duration, r *wire.Reader) bool {
	from := identity.ReadCertificate(r)
	switch {
	case r.Err() != nil:
		return false
	case s.Find(from.Name.ID()) != nil:
		return true
	case s.Called == nil || now < s.callAt || from.Name == s.self.Certificate.Name:
		return false
	}
	s.callAt = now + callRest
	if !s.self.Trusts(from) {
		return false
	}
	s.Called(now, from, r.Rest())
	return s.Find(from.Name.ID()) != nil
}

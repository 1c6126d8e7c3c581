package post

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// A node that refuses a home for a pin may have no proof to pass on: the pinned key's certificate is lost, or a volunteer's
// withdrawal has shut it out. So it tells that home itself, by an empty datagram with a flag. A friend whose card has come
// before the pin gets the flag on every datagram. Any member can set it, so it only raises a warning, which names the sender.

// mostRefusers are remembered.
const mostRefusers = 64

// tellRival answers a datagram that came with a genuine certificate, and was refused.
func (s *Service) tellRival(now time.Duration, c identity.Certificate, anchors relay.Anchors) {
	if s.inConflict(c.Name.ID()) { // the proof warns both homes
		return
	}
	p := newPeer(c.Name)
	p.Certificate, p.address.Anchors, p.knowsUs, p.rival = c, anchors, true, true
	if s.ready(p) {
		s.relay.Send(now, s.seal(p, Signal, nil))
	}
}

// noteRefusal takes the flag of a genuine datagram.
func (s *Service) noteRefusal(from identity.Name, refusal bool) {
	switch {
	case !refusal:
		delete(s.refusers, from)
	case s.refusers == nil:
		s.refusers = map[identity.Name]bool{from: true}
	case len(s.refusers) < mostRefusers:
		s.refusers[from] = true
	}
}

// Refusers returns the nodes whose last word was that they have known this node's name with other keys.
func (s *Service) Refusers() []identity.Name { return slices.Sorted(maps.Keys(s.refusers)) }

package post

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// A silent peer beyond a very thin link is left alone for as long as no anchor lists it. The directory may be wrong, so of
// all such peers a node tries one in this time.
const offTryGap = 2 * time.Minute

// silentBeyondAGate reports whether a try of a peer that has not answered would take such a link.
func (s *Service) silentBeyondAGate(now time.Duration, p *peer) bool {
	if p.silences == 0 || s.relay.Reaches(relay.Address{ID: p.address.ID}) {
		return false
	}
	limit, _ := s.Way(now, p.Name)
	return limit.Thin >= field.VeryThin || s.relay.Fields.World().Exit != 0 // an anchor in this stub would send it on to those outside
}

func (s *Service) offBeyondAGate(now time.Duration, p *peer) bool {
	return s.Directory.Absent(p.address.ID) && s.silentBeyondAGate(now, p)
}

// spared reports whether a peer is left alone.
func (s *Service) spared(now time.Duration, p *peer) bool {
	return s.offBeyondAGate(now, p) && now < max(s.offTriedAt, p.doubtAt)+offTryGap
}

// holdsBack takes a datagram that has a route, and reports whether it is not to leave now. Each node calls its lost friends
// for ever, so upkeep is never such a try. It even waits for a look-up that has just begun.
func (s *Service) holdsBack(now time.Duration, p *peer, class Class, payload []byte) bool {
	id := p.address.ID
	switch {
	case !s.silentBeyondAGate(now, p):
		return false
	case !s.Directory.Absent(id):
		if class != Upkeep || !s.Directory.JustAsked(now, id) {
			return false
		}
		s.watch.add(now, id, p.Name, true)
		s.watch.names[id].kept = kept{payload: slices.Clone(payload), class: Upkeep, until: now + keptFor}
	case class != Upkeep && !s.spared(now, p):
		s.offTriedAt, p.doubtAt = now, now
		return false
	}
	return true
}

package post

import (
	"maps"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/link"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// A link takes no detour while its queue is this long, so that detours use only what mail leaves.
	detourQueue = 50 * time.Millisecond
	deadEndFor  = 30 * time.Second
)

// A detour is a way to one friend through another.
type detour struct{ via, to wire.ID }

// SendVia implements Office.
func (s *Service) SendVia(now time.Duration, via, to identity.Name, payload []byte) bool {
	l := s.relay.Links.Find(via.ID())
	if l == nil || l.State() != link.Up || l.Airtime(s.relay.Queued(l.Slot)*MaxPayload) >= detourQueue {
		return false
	}
	p := s.known(to.ID())
	if p == nil || now < s.deadEnds[detour{l.ID, p.address.ID}] {
		return false
	}
	s.relay.SendBy(now, l.Slot, s.seal(p, Keeping, payload))
	return true
}

// CameBack says that a friend has handed back one of this node's own Keeping packets, so it knows no better way.
func (s *Service) CameBack(now time.Duration, from, to wire.ID) {
	if s.relay.Links.Find(to) == nil {
		return
	}
	if s.deadEnds == nil {
		s.deadEnds = map[detour]time.Duration{}
	}
	maps.DeleteFunc(s.deadEnds, func(_ detour, until time.Duration) bool { return until <= now })
	s.deadEnds[detour{from, to}] = now + deadEndFor
}

package post

import (
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// Forget drops all that is known of a name, since that may have come from keys which have lost it.
func (s *Service) Forget(name identity.Name) {
	id := name.ID()
	delete(s.peers.recent, id)
	delete(s.peers.older, id)
	if n := s.watch.names[id]; n != nil {
		n.kept = kept{}
	}
}

// ForgetShutOut forgets the keys that a volunteer's withdrawal has left out, and returns their names.
func (s *Service) ForgetShutOut() (names []identity.Name) {
	for _, half := range []map[wire.ID]*peer{s.peers.older, s.peers.recent} {
		for _, p := range half {
			if s.self.Notices.Judge(p.Certificate) {
				names = append(names, p.Name)
				s.Forget(p.Name)
			}
		}
	}
	for name, rival := range s.peers.rivals {
		if s.self.Notices.ShutsOut(rival) {
			delete(s.peers.rivals, name)
		}
	}
	slices.Sort(names)
	return names
}

package post

import "harborline.example/voltmesh/internal/identity"

// Forget drops all that is known of a name, since that may have come from keys which have lost it.
func (s *Service) Forget(name identity.Name) {
	id := name.ID()
	delete(s.peers.recent, id)
	delete(s.peers.older, id)
	if n := s.watch.names[id]; n != nil {
		n.kept = kept{}
	}
}

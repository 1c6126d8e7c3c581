package post

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/wire"
)

// MaxRider is the length of the longest rider.
const MaxRider = directory.MaxRider

// A RiderUser is a User that sends a few bytes along with the first look-up of a stranger. They travel in the clear,
// and may be forged, repeated or dropped. Nodes of v0.4 drop them, and so does a landmark whose way is thin or loaded.
type RiderUser interface {
	// Rider returns those bytes, or nil. It is called as the look-up leaves, which may be within Locate, and must not call the Office.
	Rider(now time.Duration, to identity.Name) []byte
	// Ridden hands them over at the other end. A reply needs no Locate. Its receiver hears Reachable first, if it has a route.
	Ridden(now time.Duration, from identity.Name, rider []byte)
}

// Rider implements directory.User.
func (s *Service) Rider(now time.Duration, id wire.ID) []byte {
	user, ok := s.User.(RiderUser)
	if n := s.watch.names[id]; ok && n != nil {
		return user.Rider(now, n.name)
	}
	return nil
}

// Ridden implements directory.User.
func (s *Service) Ridden(now time.Duration, id wire.ID, rider []byte) {
	user, ok := s.User.(RiderUser)
	if p := s.known(id); ok && p != nil {
		p.knowsUs = true // its look-up brings it this node's record
		user.Ridden(now, p.Name, rider)
	}
}

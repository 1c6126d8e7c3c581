package post

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// Correspondents are remembered over a restart, so that neither a letter to one nor a datagram from one waits for
// a look-up. The file is written again once an eighth of it is new, and no more often than saveGap.
const (
	peersFile    = "peers"
	peersChanges = 8
	saveGap      = time.Minute
)

func (s *Service) noteChange(now time.Duration) {
	if s.unsaved++; s.unsaved*peersChanges >= s.peers.len() {
		s.saveAt = min(s.saveAt, now+saveGap)
	}
}

func (s *Service) savePeers() {
	var data []byte
	for _, half := range []map[wire.ID]*peer{s.peers.older, s.peers.recent} {
		for _, id := range slices.Sorted(maps.Keys(half)) {
			p := half[id]
			data = append(wire.AppendBytes(data, p.name), p.key[:]...)
			data = binary.AppendUvarint(p.address.Anchors.Append(data), p.era)
		}
	}
	s.unsaved, s.saveAt = 0, wire.Never
	s.cache.Save(peersFile, data)
}

func (s *Service) loadPeers() {
	for in := wire.NewReader(s.cache.Load(peersFile)); in.Len() > 0; {
		p := newPeer(identity.ReadName(in))
		copy(p.key[:], in.Take(len(p.key)))
		p.address.Anchors, p.era, p.cached = relay.ReadAnchors(in), in.Uvarint(), true
		if in.Err() == nil && s.self.Notices.Of(p.name) == nil { // else the file may be older than the notice
			s.peers.put(p)
		}
	}
}

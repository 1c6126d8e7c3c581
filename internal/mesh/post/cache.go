package post

import (
	"bytes"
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

	// withCertificates begins the file. That of v0.6 begins with the length of a name, and has only the keys for sealing.
	withCertificates = 0
)

func (s *Service) noteChange(now time.Duration) {
	if s.unsaved++; s.unsaved*peersChanges >= s.peers.len() {
		s.saveAt = min(s.saveAt, now+saveGap)
	}
}

// use binds the node to a peer's key, should its name turn out to have another.
func (s *Service) use(now time.Duration, p *peer) {
	if p.used {
		return
	}
	if user, ok := s.User.(ClosingUser); !ok || user.TakesMail(now) {
		p.used = true
		s.noteChange(now)
	}
}

func (s *Service) savePeers() {
	data := []byte{withCertificates}
	for _, half := range []map[wire.ID]*peer{s.peers.older, s.peers.recent} {
		for _, id := range slices.Sorted(maps.Keys(half)) {
			p := half[id]
			data = append(p.Certificate.Append(data), wire.Bit(p.used, 1))
			data = binary.AppendUvarint(p.address.Anchors.Append(data), p.era)
		}
	}
	s.unsaved, s.saveAt = 0, wire.Never
	s.cache.Save(peersFile, data)
	s.saveConflicts()
}

func (s *Service) loadPeers() {
	data, whole := bytes.CutPrefix(s.cache.Load(peersFile), []byte{withCertificates})
	for in := wire.NewReader(data); in.Len() > 0; {
		var c identity.Certificate
		if whole {
			c = identity.ReadCertificate(in)
		} else {
			c.Name = identity.ReadName(in)
			copy(c.Keys.Exchange[:], in.Take(len(c.Keys.Exchange)))
		}
		p := newPeer(c.Name)
		p.Certificate, p.used, p.inherited = c, !whole || in.Byte() != 0, !whole
		p.address.Anchors, p.era, p.cached = relay.ReadAnchors(in), in.Uvarint(), true
		if in.Err() == nil && s.self.Notices.Of(p.Name) == nil && !s.self.Notices.Judge(c) { // else the file may be older than the notice
			s.peers.put(p)
		}
	}
}

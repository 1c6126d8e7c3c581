package post

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// While two keys hold a name, a node keeps to the one that it has used: a friend's, or one that has sealed or opened a datagram.
// With none, it neither sends to the name nor hears it. Mail knows a correspondent by name, and would mix up the two.

const (
	// Every node saves the conflicts, and friends bring back what a cache has lost.
	conflictsFile = "conflicts"
	namesakesFile = "namesakes"
	// conflictSaveGap lets a long list arrive in few writes.
	conflictSaveGap = time.Second
)

func (s *Service) inConflict(id wire.ID) bool {
	_, open := s.self.Notices.Conflict(id)
	return open
}

// meet returns the peer of a genuine certificate, which the caller may put among the known ones. That peer keeps the keys that
// it has used. It returns nil if there are none to keep to.
func (s *Service) meet(c identity.Certificate) *peer {
	id := c.Name.ID()
	if p := s.known(id); p != nil && p.Name == c.Name {
		s.compare(p, c)
	}
	if rival, met := s.peers.rivals[c.Name]; met && rival.Keys.Exchange != c.Keys.Exchange {
		s.relay.ReportConflict(identity.Conflict{rival, c})
	}
	p := s.known(id)
	switch {
	case s.inConflict(id), s.breaksPin(&c):
		return p
	case p == nil || p.Name != c.Name:
		p = newPeer(c.Name)
	}
	p.certify(c)
	s.self.Notices.Welcome(c.Name)
	return p
}

// compare reports a conflict if a certificate, which may be forged, has other keys than the peer of its name.
func (s *Service) compare(p *peer, c identity.Certificate) {
	if p.Keys.Exchange != c.Keys.Exchange {
		s.relay.ReportConflict(identity.Conflict{p.Certificate, c})
	}
}

// Befriend makes a new friend's card the key in use for its name.
func (s *Service) Befriend(card identity.Certificate) {
	if p := s.peers.get(card.Name.ID()); p != nil && p.Keys.Exchange != card.Keys.Exchange {
		s.compare(p, card)
		s.Forget(card.Name)
	}
	if s.noteRivalCard(card); s.inConflict(card.Name.ID()) {
		s.cardsTaken++
	}
}

// refuses reports whether a name has two keys of which neither is in use. The status names it from then on.
func (s *Service) refuses(name identity.Name) bool {
	if !s.Disputed(name) {
		return false
	}
	if s.refused == nil {
		s.refused = map[identity.Name]bool{}
	}
	s.refused[name] = true
	return true
}

// Disputed reports whether two keys hold a name, and this node uses neither.
func (s *Service) Disputed(name identity.Name) bool {
	return (s.inConflict(name.ID()) || s.hasRival(name)) && s.known(name.ID()) == nil
}

// Conflicts returns the names with two keys that concern this node: its own, its correspondents', and those that it has refused.
func (s *Service) Conflicts() []identity.Name { return append(s.proven(), s.unproven()...) }

func (s *Service) proven() (names []identity.Name) {
	for _, c := range s.self.Notices.Conflicts(0) {
		if name := c.Name(); s.refused[name] || !s.Disputed(name) {
			names = append(names, name)
		}
	}
	return names
}

// noteConflicts has a new conflict saved soon, together with the keys that are in use.
func (s *Service) noteConflicts(now time.Duration) {
	if s.savedConflicts != s.self.Notices.Proofs() {
		s.saveAt = min(s.saveAt, now+conflictSaveGap)
	}
}

func (s *Service) saveConflicts() {
	if s.savedConflicts == s.self.Notices.Proofs() {
		return
	}
	var data, namesakes []byte
	for _, c := range s.self.Notices.Conflicts(0) {
		data = c.Append(data)
	}
	s.savedConflicts = s.self.Notices.Proofs()
	s.cache.Save(conflictsFile, data)
	for _, c := range s.self.Notices.Namesakes() {
		namesakes = c.Append(namesakes)
	}
	if namesakes != nil {
		s.cache.Save(namesakesFile, namesakes)
	}
}

func (s *Service) loadConflicts() {
	for in := wire.NewReader(s.cache.Load(conflictsFile)); in.Len() > 0; {
		s.self.Notices.AddConflict(identity.ReadConflict(in)) // which skips one that is damaged or settled
	}
	for in := wire.NewReader(s.cache.Load(namesakesFile)); in.Len() > 0; {
		s.self.Notices.AddNamesake(identity.ReadCertificate(in))
	}
	s.savedConflicts = s.self.Notices.Proofs()
}

package post

import (
	"encoding/binary"
	"maps"
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// Mail pins each correspondent to a key in its log. The office then takes no other key for that name, even if it has lost its
// cache and nobody knows that the name has two. Only a notice or a friend's card comes first.

// A KeyHint tells the keys of two homes apart. It need not stop a forger, since only the authority can give a name to a key.
type KeyHint uint32

func hintOf(c *identity.Certificate) KeyHint {
	return KeyHint(binary.BigEndian.Uint32(c.Keys.Exchange[:]))
}

// A PinningUser has no pins while its log is closed. It calls [ChoiceOffice.ApplyPins] as that opens.
type PinningUser interface {
	Pinned(wire.ID) (_ KeyHint, pinned bool)
}

func (s *Service) pinned(name identity.Name) (KeyHint, bool) {
	user, ok := s.User.(PinningUser)
	if !ok || s.self.Notices.Of(name) != nil || s.hasCard(name) {
		return 0, false
	}
	return user.Pinned(name.ID())
}

// hasCard is true of the node itself and of its friends.
func (s *Service) hasCard(name identity.Name) bool {
	return name == s.self.Certificate.Name || s.relay.Links.Find(name.ID()) != nil
}

// breaksPin reports whether a genuine certificate has another key than the pin of its name. The status then warns of the name.
func (s *Service) breaksPin(c *identity.Certificate) bool {
	key, pinned := s.pinned(c.Name)
	if !pinned || key == hintOf(c) {
		return false
	}
	if s.peers.rivals == nil {
		s.peers.rivals = map[identity.Name]identity.Certificate{}
	}
	s.peers.rivals[c.Name] = *c
	return true
}

// noteRivalCard remembers that a friend's card has come before a pin. Mail takes that friend for the home that it has known,
// and its letters can then wait for good.
func (s *Service) noteRivalCard(card identity.Certificate) {
	user, ok := s.User.(PinningUser)
	if !ok {
		return
	}
	if key, pinned := user.Pinned(card.Name.ID()); pinned && key != hintOf(&card) && !slices.Contains(s.rivalCards, card.Name) {
		s.rivalCards = append(s.rivalCards, card.Name)
	}
}

// hasRivalCard reports whether that has happened, and neither a notice has settled it nor a proof has warned both homes.
func (s *Service) hasRivalCard(name identity.Name) bool {
	return slices.Contains(s.rivalCards, name) && s.self.Notices.Of(name) == nil && !s.inConflict(name.ID())
}

// hasRival reports whether another key has been refused for a name whose pin still counts.
func (s *Service) hasRival(name identity.Name) bool {
	_, met := s.peers.rivals[name]
	if met {
		_, met = s.pinned(name)
	}
	return met
}

// pinnedIn returns a peer for the side of a conflict that is pinned, or nil.
func (s *Service) pinnedIn(conflict identity.Conflict) *peer {
	key, pinned := s.pinned(conflict.Name())
	for _, c := range conflict {
		if pinned && hintOf(&c) == key {
			return s.choose(c)
		}
	}
	return nil
}

// unproven returns the names that have shown another key than their pin, while the node has no second certificate to pass on.
func (s *Service) unproven() []identity.Name {
	names := slices.AppendSeq(slices.Clone(s.rivalCards), maps.Keys(s.peers.rivals))
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name identity.Name) bool {
		return !s.hasRivalCard(name) && (!s.hasRival(name) || s.inConflict(name.ID()))
	})
}

// KeyOf implements [ChoiceOffice].
func (s *Service) KeyOf(name identity.Name) (KeyHint, bool) {
	p := s.known(name.ID())
	if p == nil || p.Name != name {
		return 0, false
	}
	return hintOf(&p.Certificate), true
}

// ApplyPins implements [ChoiceOffice].
func (s *Service) ApplyPins() (doubted, inherited []identity.Name) {
	for _, p := range slices.Concat(slices.Collect(maps.Values(s.peers.older)), slices.Collect(maps.Values(s.peers.recent))) {
		if s.breaksPin(&p.Certificate) {
			s.Forget(p.Name)
			doubted = append(doubted, p.Name)
		} else if p.inherited {
			inherited = append(inherited, p.Name)
		}
	}
	for l := range s.relay.Links.All() {
		s.noteRivalCard(l.Friend)
	}
	for _, c := range s.self.Notices.Conflicts(0) {
		doubted = append(doubted, c.Name())
	}
	slices.Sort(inherited)
	return doubted, inherited
}

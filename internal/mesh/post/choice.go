package post

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// A node that has lost its cache can hear one of a name's two homes before a friend has told it of the conflict again. It would
// then keep to that home, whichever it had written to. So mail stores each conflict that concerns it in its log, and gives it
// back before it opens. The name's pin says which side the node keeps to, and with no pin it keeps to neither.

// A ChoiceOffice lets mail keep the conflicts and the pins.
type ChoiceOffice interface {
	// ChoiceChanges rises whenever Choices, or the KeyOf one of their names, may give another result.
	ChoiceChanges() int
	// Choices returns the conflicts that concern the node.
	Choices() []identity.Conflict
	Restore(identity.Conflict)
	// ApplyPins follows the last Restore. It returns the names whose datagrams so far may be another home's, and those whose
	// keys an earlier release has used.
	ApplyPins() (doubted, inherited []identity.Name)
	KeyOf(identity.Name) (_ KeyHint, known bool)
	Disputed(identity.Name) bool
}

// A ClosingUser only puts datagrams by at times, as after a start. Those bind the node to no keys, so the user must drop them
// if their sender is disputed by the time that it takes mail again.
type ClosingUser interface {
	TakesMail(now time.Duration) bool
}

// ChoiceChanges implements [ChoiceOffice].
func (s *Service) ChoiceChanges() int {
	return s.self.Notices.AddedConflicts() + len(s.refused) + s.cardsTaken
}

// Choices implements [ChoiceOffice].
func (s *Service) Choices() (all []identity.Conflict) {
	for _, name := range s.proven() {
		c, _ := s.self.Notices.Conflict(name.ID())
		all = append(all, c)
	}
	return all
}

// Restore implements [ChoiceOffice]. The log comes before the cache, and a friend's card before both.
func (s *Service) Restore(c identity.Conflict) {
	name := c.Name()
	if s.relay.ReportConflict(c); !s.inConflict(name.ID()) { // a notice has settled it
		return
	}
	used, _ := s.KeyOf(name)
	if key, pinned := s.pinned(name); !s.hasCard(name) && (!pinned || key != used) {
		s.Forget(name)
	}
}

// choose makes one side of a conflict the peer of its name.
func (s *Service) choose(c identity.Certificate) *peer {
	p := newPeer(c.Name)
	p.Certificate, p.used, p.cached = c, true, true
	s.peers.put(p)
	return p
}

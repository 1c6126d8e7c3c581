package post

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A node that has lost its cache can hear one of a name's two homes before a friend has told it of the conflict again. It would
// then keep to that home, whichever it had written to. So mail stores each choice in its log, and gives it back before it opens.

// A Choice is a conflict that concerns the node, and the keys that it keeps to.
type Choice struct {
	Conflict identity.Conflict
	Used     *identity.Certificate // nil if it uses neither
}

// A ChoiceOffice lets mail keep the choices.
type ChoiceOffice interface {
	// ChoiceChanges rises whenever Choices may give another result.
	ChoiceChanges() int
	Choices() []Choice
	Restore(Choice)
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

// Append encodes the choice.
func (c Choice) Append(b []byte) []byte {
	if b = c.Conflict.Append(b); c.Used != nil {
		b = c.Used.Append(b)
	}
	return b
}

// ParseChoice decodes one. It checks no signature.
func ParseChoice(data []byte) (c Choice, err error) {
	r := wire.NewReader(data)
	if c.Conflict = identity.ReadConflict(r); r.Len() > 0 {
		if c.Used = new(identity.ReadCertificate(r)); c.Used.Name != c.Conflict.Name() {
			r.Fail()
		}
	}
	return c, r.Close()
}

// ChoiceChanges implements [ChoiceOffice].
func (s *Service) ChoiceChanges() int {
	return s.self.Notices.AddedConflicts() + len(s.refused) + s.cardsTaken
}

// Choices implements [ChoiceOffice].
func (s *Service) Choices() (all []Choice) {
	for _, name := range s.proven() {
		var c Choice
		c.Conflict, _ = s.self.Notices.Conflict(name.ID())
		if p := s.known(name.ID()); p != nil {
			c.Used = new(p.Certificate)
		}
		all = append(all, c)
	}
	return all
}

// Restore implements [ChoiceOffice]. A friend's card still comes first, as it does before the cache.
func (s *Service) Restore(c Choice) {
	name := c.Conflict.Name()
	if s.relay.ReportConflict(c.Conflict); !s.inConflict(name.ID()) { // a notice has settled it
		return
	}
	if p := s.known(name.ID()); p != nil && c.Used != nil && p.Keys.Exchange == c.Used.Keys.Exchange {
		return
	}
	if s.Forget(name); c.Used != nil {
		s.choose(*c.Used)
	}
}

// choose makes one side of a conflict the peer of its name.
func (s *Service) choose(c identity.Certificate) *peer {
	p := newPeer(c.Name)
	p.Certificate, p.used, p.cached = c, true, true
	s.peers.put(p)
	return p
}

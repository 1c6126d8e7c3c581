package sim

import (
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

func (n *Network) authoritySeed() (seed identity.Seed) {
	binary.BigEndian.PutUint64(seed[:], n.options.Seed)
	return seed
}

// Noticed implements node.NoticeKeeper. Like a real node's, the notices go with its disk.
func (s *station) Noticed(notice identity.Notice) { s.notices = append(s.notices, notice) }

// Replace makes a killed node a new machine with new keys, which has never run. Its friends' settings keep its first card.
// Nobody else has the notice yet.
func (n *Network) Replace(name identity.Name) identity.Notice {
	s, authority := n.killedStation(name), identity.NewKeys(n.authoritySeed())
	if s.firstCard == nil {
		s.firstCard = new(s.self.Certificate)
	}
	s.self.Keys = identity.NewKeys(s.self.Keys.Secret("the next keys"))
	s.self.Certificate = identity.Issue(authority, name, s.self.Keys.Public())
	s.ownNotice = identity.IssueNotice(authority, name, s.ownNotice.Generation+1, s.self.Keys.Public())
	s.changeMachine(&disk.Memory{}, disk.Origin{New: true})
	return s.ownNotice
}

// EnrolAgain has a copy of the authority give one node the name of another, while neither it nor any of its friends runs.
// The lab goes on calling it by its own.
func (n *Network) EnrolAgain(station, name identity.Name) {
	s := n.station(station)
	s.self.Certificate = identity.Issue(identity.NewKeys(n.authoritySeed()), name, s.self.Keys.Public())
}

// Steal returns a function that puts a node's present keys and disk back, when it is killed.
func (n *Network) Steal(name identity.Name) (putBack func()) {
	s := n.station(name)
	self, own, memory := s.self, s.ownNotice, s.Clone()
	return func() {
		n.killedStation(name).changeMachine(memory.Clone(), disk.Origin{})
		s.self, s.ownNotice = self, own
	}
}

// changeMachine starts the client afresh too, since cursors hold only for the keys that made them.
func (s *station) changeMachine(m *disk.Memory, origin disk.Origin) {
	s.replaceDisk(m, nil, origin)
	s.client = client{station: s, kind: s.client.kind, received: s.client.received, outcomes: s.client.outcomes}
}

// Revoke returns the notice that revokes a node's present keys. Nobody has it yet.
func (n *Network) Revoke(name identity.Name) identity.Notice {
	return identity.IssueNotice(identity.NewKeys(n.authoritySeed()), name, n.station(name).ownNotice.Generation, identity.PublicKeys{})
}

// Announce gives a running node a notice.
func (n *Network) Announce(name identity.Name, notice identity.Notice) (err error) {
	n.Do(name, func(at *node.Node, now time.Duration) { err = at.Announce(now, notice) })
	return err
}

// Notices returns those that a node would start with.
func (n *Network) Notices(name identity.Name) []identity.Notice {
	return n.station(name).savedNotices()
}

func (s *station) savedNotices() []identity.Notice {
	if s.ownNotice == (identity.Notice{}) {
		return s.notices
	}
	return append([]identity.Notice{s.ownNotice}, s.notices...)
}

package link

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// An authority that has gone back to a backup gives a name a generation that it has had. Those keys get no link, so they would
// never hear why. A friend therefore answers a genuine, new dial of theirs with the notices that overrule them, and with nothing else.

// clashRest is the least time between two such answers.
const clashRest = time.Second

// A clash is one of those keys.
type clash struct {
	stamper
	callers callers
	id      wire.ID
	notice  identity.Notice
	tellAt  time.Duration
}

// clashes are a Set's part in that. Only the authority can add to them.
type clashes struct {
	friends []identity.Name
	list    []clash
}

func (c *clashes) has(n identity.Notice) bool {
	return slices.ContainsFunc(c.list, func(k clash) bool { return k.notice.Is(n) })
}

// NoteClashes takes the names of all friends, with those that have no link. It must follow each notice about one.
func (s *Set) NoteClashes(friends []identity.Name) {
	s.clashes.friends = friends
	s.clashes.list = slices.DeleteFunc(s.clashes.list, func(c clash) bool { return !slices.Contains(friends, c.notice.Name) })
	for _, name := range friends {
		for _, n := range s.self.Notices.Of(name) {
			if s.isNewClash(n) {
				s.addClash(n)
			}
		}
	}
}

func (s *Set) isNewClash(n identity.Notice) bool {
	return !n.Revokes() && s.self.Notices.Overrule(identity.Certificate{Name: n.Name, Keys: n.Keys}) && slices.Contains(s.clashes.friends, n.Name) && !s.clashes.has(n)
}

func (s *Set) addClash(n identity.Notice) {
	s.clashes.list = append(s.clashes.list, clash{stamper: s.stamperFor(n.Keys.Exchange), id: n.Name.ID(), notice: n})
}

// noteShown takes a notice that came with a dial. It reports false if it finds that forged.
func (s *Set) noteShown(n identity.Notice) bool {
	if s.isNewClash(n) {
		if !n.IssuedBy(s.self.Authority) {
			return false
		}
		s.addClash(n)
	}
	return true
}

func (s *Set) tellClash(now time.Duration, from Endpoint, id wire.ID, dial []byte) {
	for i := range s.clashes.list {
		c := &s.clashes.list[i]
		if c.id != id || len(dial) < knockSize || !c.stamped(dial, nil) {
			continue
		}
		if _, _, isNew := c.callers.hear(dial, s.random); isNew && now >= c.tellAt {
			c.tellAt = now + clashRest
			for _, n := range s.self.Notices.Of(c.notice.Name) {
				if n == c.notice {
					continue
				}
				for _, packet := range noticePackets(n, from) {
					s.handler.Transmit(from, packet)
				}
			}
		}
	}
}

package link

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// Two keys that were given one generation of a name get no link, so neither would ever hear why. A friend therefore
// answers a genuine, new dial of either with the other's notice, and with nothing else.

// clashRest is the least time between two such answers.
const clashRest = time.Second

// A clash is one of those keys.
type clash struct {
	stamper
	callers callers
	id      wire.ID
	notice  identity.Notice
	other   identity.Notice
	tellAt  time.Duration
}

// NoteClashes takes the names of all friends, with those that have no link. It must follow each notice about one.
func (s *Set) NoteClashes(friends []identity.Name) {
	known := s.clashes
	s.clashes = nil
	for _, name := range friends {
		notices := s.self.Notices.Of(name)
		if len(notices) != 2 {
			continue
		}
		for i, n := range notices {
			c := clash{stamper: s.stamperFor(n.Keys.Exchange), id: name.ID(), notice: n, other: notices[1-i]}
			if j := slices.IndexFunc(known, func(k clash) bool { return k.notice == c.notice && k.other == c.other }); j >= 0 {
				c = known[j]
			}
			s.clashes = append(s.clashes, c)
		}
	}
}

func (s *Set) tellClash(now time.Duration, from Endpoint, id wire.ID, dial []byte) {
	for i := range s.clashes {
		c := &s.clashes[i]
		if c.id != id || len(dial) < knockSize || !c.stamped(dial, nil) {
			continue
		}
		if _, _, isNew := c.callers.hear(dial, s.random); isNew && now >= c.tellAt {
			c.tellAt = now + clashRest
			s.handler.Transmit(from, c.other.Append([]byte{version | kindNotice}))
		}
	}
}

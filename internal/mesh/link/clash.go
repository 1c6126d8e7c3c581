package link

import (
	"net/netip"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// Two keys that were given one generation of a name get no link, so neither would ever hear why. A friend therefore
// answers a genuine, new dial of either with the other's notice, and with nothing else.

// clashRest is the least time between two such answers.
const clashRest = time.Second

// A clash is one of those keys. Its link is in no slot, and only checks dials.
type clash struct {
	link   *Link
	other  identity.Notice
	tellAt time.Duration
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
			c := clash{link: &Link{set: s, Friend: identity.Certificate{Name: name, Keys: n.Keys}, ID: name.ID()}, other: notices[1-i]}
			if j := slices.IndexFunc(known, func(k clash) bool { return k.link.Friend == c.link.Friend && k.other == c.other }); j >= 0 {
				c = known[j]
			}
			s.clashes = append(s.clashes, c)
		}
	}
}

func (s *Set) tellClash(now time.Duration, from netip.AddrPort, id wire.ID, dial []byte) {
	for i := range s.clashes {
		c := &s.clashes[i]
		if c.link.ID != id || len(dial) < knockSize || !c.link.stamped(dial, nil) {
			continue
		}
		if r := wire.NewReader(dial[1+wire.IDSize:]); c.link.caller(r.Uint32()).counts.add(r.Uint32()) && now >= c.tellAt {
			c.tellAt = now + clashRest
			s.handler.Transmit(from, c.other.Append([]byte{version | kindNotice}))
		}
	}
}

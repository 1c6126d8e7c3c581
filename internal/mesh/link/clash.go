package link

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// Keys that have lost their name get no link, so they would never hear why. That may be a genuine home: a withdrawal has left it
// out, or an authority that has gone back to a backup has given it a generation that the name has had. A friend therefore
// answers a genuine, new dial of theirs with the notices that overrule them, and with nothing else.

// The time between two such answers grows between these bounds, until the dialler restarts.
const clashRest, longestClashRest = time.Second, time.Hour

// A clash is one of those keys.
type clash struct {
	stamper
	callers      callers
	id           wire.ID
	loser        identity.Certificate
	told         *caller // last
	tellAt, rest time.Duration
}

// clashes are a Set's part in that. Only the authority can add to them.
type clashes struct {
	friends []identity.Name
	list    []clash
	// against is the part of a withdrawal that a friend has answered with. It only explains, and no node acts on it.
	against identity.Decree
}

// NoteClashes takes the cards of all friends, with those that have no link. It must follow each notice about one.
func (s *Set) NoteClashes(friends []identity.Certificate) {
	all := &s.clashes
	all.friends = all.friends[:0]
	for _, c := range friends {
		all.friends = append(all.friends, c.Name)
	}
	all.list = slices.DeleteFunc(all.list, func(c clash) bool {
		return !slices.Contains(all.friends, c.loser.Name) || !s.self.Notices.Overrule(c.loser)
	})
	for _, c := range friends {
		if s.isNewClash(c) {
			s.addClash(c)
		}
		for _, n := range s.self.Notices.Of(c.Name) {
			if !n.Revokes() && s.isNewClash(keysOf(n)) {
				s.addClash(keysOf(n))
			}
		}
	}
}

func keysOf(n identity.Notice) identity.Certificate {
	return identity.Certificate{Name: n.Name, Keys: n.Keys}
}

func (s *Set) isNewClash(c identity.Certificate) bool {
	return s.self.Notices.Overrule(c) && slices.Contains(s.clashes.friends, c.Name) &&
		!slices.ContainsFunc(s.clashes.list, func(k clash) bool { return k.loser.Name == c.Name && k.loser.Keys == c.Keys })
}

func (s *Set) addClash(c identity.Certificate) {
	s.clashes.list = append(s.clashes.list, clash{stamper: s.stamperFor(c.Keys.Exchange), id: c.Name.ID(), loser: c})
}

// noteShown takes a notice that came with a dial. It reports false if it finds that forged.
func (s *Set) noteShown(n identity.Notice) bool {
	if !n.Revokes() && s.isNewClash(keysOf(n)) {
		if !n.IssuedBy(s.self.Authority) {
			return false
		}
		s.addClash(keysOf(n))
	}
	return true
}

func (s *Set) tellClash(now time.Duration, from Endpoint, id wire.ID, dial []byte) {
	for i := range s.clashes.list {
		c := &s.clashes.list[i]
		if c.id != id || len(dial) < knockSize || !c.stamped(dial, nil) {
			continue
		}
		run, _, isNew := c.callers.hear(dial, s.random)
		if isNew && run != c.told {
			c.told, c.tellAt, c.rest = run, min(c.tellAt, c.tellAt-c.rest+clashRest), clashRest
		}
		if isNew && now >= c.tellAt {
			c.rest = min(c.rest+c.rest/2, longestClashRest)
			c.tellAt = now + c.rest
			for _, packet := range s.packetsAgainst(c.loser, from) {
				s.handler.Transmit(from, packet)
			}
		}
	}
}

// partMark begins a packet of kindNotice that has a part of a withdrawal. No notice begins so, as no name is empty.
const partMark = 0

func (s *Set) packetsAgainst(loser identity.Certificate, to Endpoint) (packets [][]byte) {
	for _, n := range s.self.Notices.Of(loser.Name) {
		if n.Keys != loser.Keys {
			packets = append(packets, noticePackets(n, to)...)
		}
	}
	if part, found := s.self.Notices.PartAgainst(loser); found {
		if packet := part.Append([]byte{version | kindNotice, partMark}); len(packet) <= to.Transport().MTU {
			packets = append(packets, packet)
		}
	}
	return packets
}

func (s *Set) receivePart(now time.Duration, r *wire.Reader) bool {
	part := identity.ReadDecree(r)
	if r.Close() != nil || now < s.noticeAt {
		return false
	}
	if !part.IssuedBy(s.self.Authority) || !s.self.Notices.WouldShutOut(s.self.Certificate, part) {
		s.noticeAt = now + forgedNoticeRest
		return false
	}
	s.noteAgainst(part)
	return true
}

// Against returns the part of a withdrawal that explains why this node is left out, or the zero value. Her other homes may have
// no friend that could tell them, so they are told by each other.
func (s *Set) Against() identity.Decree { return s.clashes.against }

// HearAgainst takes what a friend's Against gave. A part that leaves this very node out is kept before any other.
func (s *Set) HearAgainst(part identity.Decree) {
	notices, own := s.self.Notices, s.self.Certificate
	had := s.clashes.against
	better := !notices.MayShutOut(own, had) || notices.WouldShutOut(own, part)
	if better && !notices.WouldShutOut(own, had) && notices.MayShutOut(own, part) && part.IssuedBy(s.self.Authority) {
		s.noteAgainst(part)
	}
}

func (s *Set) noteAgainst(part identity.Decree) {
	if part != s.clashes.against {
		s.clashes.against = part
		for l := range s.All() {
			s.Wake(l.Slot)
		}
	}
}

package post

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// A faulty relay may keep its voltages up and pass on nothing, so that even questions and receipts are lost. A short
// datagram for a silent peer therefore has a twin, which shuns each relay of the way in turn. An end that is reached
// only by twins gives its own short datagrams twins that shun the same relay. Longer bodies find their way round by
// package flow. The datagram itself always goes straight, so a twin that strays delays nothing.
const (
	longestTwin = 128 // bytes of payload
	twinsAfter  = 2   // silences
	mostTwinHop = 32

	// Most silent peers are off. So all of a node's searches share one ration.
	searchBurst = 8
	searchGap   = time.Second

	// For this long after a datagram has come straight, others that came round show no fault.
	straightFor = 5 * time.Second
)

// A round is what is known of a way round to a peer.
type round struct {
	shunned       relay.Shunned // by its datagrams, while none comes straight
	hop           uint8         // that the last search shunned
	straightUntil time.Duration
}

func (r *round) heard(now time.Duration, packet *relay.Packet) {
	switch shunned := packet.Shunned(); {
	case shunned == 0:
		*r = round{straightUntil: now + straightFor}
	case now >= r.straightUntil:
		r.shunned, r.hop = shunned, 0
	}
}

// sendTwin follows a datagram that has just left, if it needs a twin.
func (s *Service) sendTwin(now time.Duration, p *peer, class Class, payload []byte) {
	searching := p.silences >= twinsAfter
	if !searching && p.round.shunned == 0 || len(payload) > longestTwin || class == Keeping || class == Upkeep {
		return
	}
	if limit, _ := s.Way(now, p.name); limit != (field.Limit{}) || s.Directory.Absent(p.address.ID) ||
		searching && s.searches.Take(now, 1, searchBurst, searchGap) > 0 {
		return
	}
	twin := s.seal(p, class, payload)
	if searching {
		p.round.hop = p.round.hop%mostTwinHop + 1
		twin.GoAside(p.round.hop)
	} else {
		twin.Shun(p.round.shunned)
	}
	s.relay.Send(now, twin)
}

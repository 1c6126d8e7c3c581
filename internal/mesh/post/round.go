package post

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// A faulty relay may keep its voltages up and pass on nothing, so that even questions and receipts are lost. A short
// datagram for a silent peer therefore has a twin, which shuns each relay of the way in turn. An end that is reached
// only by twins gives its own short datagrams twins that shun the same relay. Longer bodies find their way round by
// package flow. The datagram itself always goes straight. A twin travels as upkeep, and is known by that.
const (
	longestTwin = 128 // bytes of payload
	twinsAfter  = 2   // silences
	mostTwinHop = 32

	// Most silent peers are off. So all of a node's searches share one ration.
	searchBurst = 8
	searchGap   = time.Second
)

// A round is what is known of a way round to a peer.
type round struct {
	shunned relay.Shunned // by its twins, while nothing comes straight
	hop     uint8         // that the last search shunned

	boot, count uint64 // of its newest datagram that came straight
}

// heard takes a genuine datagram, and reports false for a twin that is needless. Its late answer would pass for a round trip.
func (r *round) heard(h header, packet *relay.Packet) bool {
	twin, shunned := packet.Upkeep && h.class != Upkeep, packet.Shunned()
	switch {
	case h.boot == r.boot && h.count <= r.count+1 && twin: // a twin is sealed right after its datagram
		return false
	case twin && shunned != 0:
		r.shunned, r.hop = shunned, 0
	case shunned == 0 && (h.boot != r.boot || h.count > r.count):
		*r = round{boot: h.boot, count: h.count}
	}
	return true
}

// sendTwin follows a datagram that has just left, if it needs a twin.
func (s *Service) sendTwin(now time.Duration, p *peer, class Class, payload []byte, madeAt time.Duration) {
	searching := p.silences >= twinsAfter
	if !searching && p.round.shunned == 0 || len(payload) > longestTwin || class == Keeping || class == Upkeep {
		return
	}
	if limit, _ := s.Way(now, p.Name); limit != (field.Limit{}) || s.Directory.Absent(p.address.ID) || !s.Directory.Unhurried(now) ||
		searching && s.searches.Take(now, 1, searchBurst, searchGap) > 0 {
		return
	}
	twin := s.seal(p, class, payload)
	twin.Kind, twin.Urgent, twin.Upkeep = relay.Signal, false, true // a relay that held it as a body would drop the next repeat
	if twin.MadeAt = madeAt; searching {
		p.round.hop = p.round.hop%mostTwinHop + 1
		twin.GoAside(p.round.hop)
	} else {
		twin.Shun(p.round.shunned)
	}
	s.relay.Send(now, twin)
}

package relay

import "harborline.example/voltmesh/internal/wire"

// A Tally counts this node's own Keeping packets for one friend. Their link repeats them until they cross, so
// their sender must not while any wait, and has no other way to tell a slow link from a silent keeper.
type Tally struct {
	Given uint64
	Gone  uint64 // acknowledged by the next hop, or stranded
}

// Tally counts from this boot's start.
func (r *Relay) Tally(friend wire.ID) Tally { return r.tallies[friend] }

func (r *Relay) tally(p *Packet, given, gone uint64) {
	if p.Kind == Keeping && p.From == r.id && p.Hops == 0 {
		t := r.tallies[p.To.ID]
		r.tallies[p.To.ID] = Tally{t.Given + given, t.Gone + gone}
	}
}

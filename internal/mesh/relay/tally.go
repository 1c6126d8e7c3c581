package relay

import (
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// A Tally counts this node's own Keeping packets for one friend. Their link repeats them until they cross, so
// their sender must not while they wait, and has no other way to tell a slow link from a silent keeper.
type Tally struct {
	Given uint64
	Gone  uint64 // all of the first so many were acknowledged by the next hop, or stranded

	held []uint64 // how many were given before each that has not gone
}

// Tally counts from this boot's start.
func (r *Relay) Tally(friend wire.ID) Tally {
	t := r.tallies[friend]
	if t.Gone = t.Given; len(t.held) > 0 {
		t.Gone = t.held[0]
	}
	return t
}

func (r *Relay) ownKeeping(p *Packet) bool { return p.Kind == Keeping && p.From == r.id && p.Hops == 0 }

func (r *Relay) tallyGiven(p *Packet) {
	if r.ownKeeping(p) {
		t := r.tallies[p.To.ID]
		p.tallied, t.held = t.Given, append(t.held, t.Given)
		t.Given++
		r.tallies[p.To.ID] = t
	}
}

func (r *Relay) tallyGone(p *Packet) {
	if !r.ownKeeping(p) {
		return
	}
	t := r.tallies[p.To.ID]
	if i, found := slices.BinarySearch(t.held, p.tallied); found {
		t.held = slices.Delete(t.held, i, i+1)
		r.tallies[p.To.ID] = t
	}
}

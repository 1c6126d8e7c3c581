package relay

import (
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// After a cut, a node's field may fall short of its anchors, and takes seconds to widen. Their own fields still lead
// there. So the node sends a packet to each, and its path, the tether, takes mail across the gap.
const (
	tetherLife  = 8 * time.Second
	mostTethers = 1024
	// Of the packets that come within this time, the one with the fewest hops counts.
	tetherRound = 500 * time.Millisecond
	// One that is held up for longer and then comes back lays a circle. Mail that is here again after so many hops is in one.
	// Two copies of a packet take ways that differ by less.
	circleHops = 16
)

type tether struct {
	laidAt     time.Duration
	slot, hops int

	watched     uint32 // stands for a packet that has taken it
	watchedHops int
}

type tethers struct {
	to      map[wire.ID]tether
	sweptAt time.Duration
}

// Tether takes a packet from the friend in a slot as a way to its sender.
func (r *Relay) Tether(now time.Duration, slot int, p *Packet) {
	ts := &r.tethers
	t, known := ts.to[p.From]
	if known && now < t.laidAt+tetherRound && p.Hops > t.hops || !known && len(ts.to) >= mostTethers {
		return
	}
	if ts.to == nil {
		ts.to = map[wire.ID]tether{}
	}
	ts.to[p.From] = tether{laidAt: now, slot: slot, hops: p.Hops}
	r.Fields.Changes++ // stranded packets may have a way now
}

// sweep needs no alarm, since a node with links wakes every few seconds.
func (ts *tethers) sweep(now time.Duration) {
	if ts.to == nil || now < ts.sweptAt+tetherRound {
		return
	}
	maps.DeleteFunc(ts.to, func(_ wire.ID, t tether) bool { return now >= t.laidAt+tetherLife })
	if ts.sweptAt = now; len(ts.to) == 0 {
		ts.to = nil
	}
}

// tetherSlot is the slot of a node's tether, or -1.
func (r *Relay) tetherSlot(id wire.ID) int {
	if t, ok := r.tethers.to[id]; ok && r.ports[t.slot].state == link.Up {
		return t.slot
	}
	return -1
}

// hopOnTether is the slot of the tether that a packet takes, or -1. The field comes first, unless it has failed the packet
// before. The answer to a hello takes none, since it is to prove the field. A packet that is not near its destination
// takes one up only at an anchor, where the newest ends: any other may be broken further on.
func (r *Relay) hopOnTether(p *Packet, inField bool) int {
	if r.tethers.to == nil || inField && p.fallbacks == 0 || p.Upkeep && p.Kind == Directory {
		return -1
	}
	if anchors := p.To.Anchors.List(); !p.near && len(anchors) > 0 && !slices.Contains(anchors, r.Landmark) {
		return -1
	}
	r.tethers.cutCircle(p)
	return r.tetherSlot(p.To.ID)
}

// cutCircle drops a tether that has led a packet back here. A hop on one need not climb, so slips do not count it.
// It watches one packet until another has come twice as far, or those in a circle would keep taking each other's place.
func (ts *tethers) cutCircle(p *Packet) {
	t, known := ts.to[p.To.ID]
	if !known || p.Hops <= t.watchedHops+circleHops || p.isScout() || p.steps > 0 { // those search, and count their own steps
		return
	}
	if mark := crc32.Update(uint32(p.From), crc32.IEEETable, p.Payload); mark == t.watched {
		delete(ts.to, p.To.ID)
	} else if p.Hops > 2*t.watchedHops+circleHops {
		t.watched, t.watchedHops = mark, p.Hops
		ts.to[p.To.ID] = t
	}
}

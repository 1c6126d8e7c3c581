package relay

import (
	"hash/crc32"
	"math/bits"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
)

// Bodies follow the current. A short packet that somebody waits for is aimed instead: it climbs the field of one anchor by
// the links with the least transit, until it meets its destination's own field. At the first price, limit or slip it
// follows the current for good.
//
// Which anchor is best shows only at the end. So a packet that goes far races: where the ways to its anchors part, a rival
// takes the other one. The first to reach a node goes on, and the reply retraces the winner.
const (
	// No rival starts for an anchor that is this much further than the nearest.
	raceSlack = 25 * time.Millisecond
	// A packet that comes to a node again after this long has been turned back, and is no rival.
	raceLife = 100 * time.Millisecond
)

// aims has a bit for each anchor of the destination. A packet has climbed in the fields of all that it has left.
type aims uint8

const allAnchors aims = 1<<MaxAnchors - 1

func (a aims) first() int { return bits.TrailingZeros8(uint8(a)) }

// short reports whether a packet is short, and holds up mail.
func (p *Packet) short() bool {
	return !p.Upkeep && !p.Leisurely && (p.Kind == Signal || p.Kind == Directory)
}

// aim is for this node's own packets.
func (p *Packet) aim() {
	if p.short() && !p.onTrail && p.aside == (aside{}) {
		p.aims = allAnchors
	}
}

func (r *Relay) idle(slot int) bool {
	port := &r.ports[slot]
	return port.state == link.Up && port.toll.Nepers == 0 && r.wait(slot) <= freeWait
}

// fork leaves a packet the aims that share the quickest next hop. It returns a rival with the others, or nil.
func (r *Relay) fork(p *Packet) *Packet {
	if p.aims == 0 || p.slips > 0 || r.Fields.Level(p.To.ID) != field.None {
		p.aims = 0
		return nil
	}
	var slots [MaxAnchors]int
	var takes [MaxAnchors]time.Duration
	best := -1
	for i, anchor := range p.To.Anchors {
		if p.aims>>i&1 == 0 {
			continue
		}
		if slots[i], takes[i] = r.Fields.Quickest(anchor, r.idle); slots[i] < 0 {
			p.aims &^= 1 << i
		} else if best < 0 || takes[i] < takes[best] {
			best = i
		}
	}
	var apart aims
	for i := range MaxAnchors {
		switch {
		case p.aims>>i&1 == 0 || i == best:
		case !p.far || takes[i] > takes[best]+raceSlack:
			p.aims &^= 1 << i
		case slots[i] != slots[best]:
			p.aims, apart = p.aims&^(1<<i), apart|1<<i
		}
	}
	if apart == 0 {
		return nil
	}
	p.raced = true
	rival := *p
	rival.Payload, rival.aims = slices.Clone(p.Payload), apart
	return &rival
}

// hopAimed is nextHop for a packet with aims. If it returns -1, the packet has lost them.
func (r *Relay) hopAimed(p *Packet) int {
	slot, _ := r.Fields.Quickest(p.To.Anchors[p.aims.first()], r.idle)
	if slot < 0 {
		p.aims = 0
	}
	return slot
}

type winner struct {
	until time.Duration
	sum   uint32
}

// winners are the last packets that have raced through a node.
type winners [4]winner

// beaten takes a packet that has come, and reports whether it has lost its race.
func (r *Relay) beaten(now time.Duration, p *Packet) bool {
	w, mayHaveCircled := &r.winners, p.slips > 0 || p.fallbacks > 0 || p.aims == 0 && !p.near
	if !p.raced || mayHaveCircled && p.To.ID != r.id {
		return false
	}
	sum := crc32.ChecksumIEEE(p.Payload) ^ uint32(p.To.ID)
	if slices.ContainsFunc(w[:], func(x winner) bool { return x.sum == sum && now < x.until }) {
		return true
	}
	copy(w[1:], w[:])
	w[0] = winner{now + raceLife, sum}
	return false
}

package relay

import (
	"hash/crc32"
	"math/bits"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
)

// Which anchor is best shows only at the end. So an aimed packet that goes very far races: where the ways to its anchors
// part, a copy takes the other one. Such a rival ends at the first node that it does not reach first. The packet itself goes on
// to its destination, so a race never loses it. Only the first at a node leaves a footprint, and so the replies retrace the winner.
const (
	// A packet races if its anchors are this many tenths as far as the horizon.
	raceTenths = 11
	// No rival starts for an anchor that is this much further than the nearest.
	raceSlack = 40 * time.Millisecond
	// A packet that comes later than this after its like may be its sender's repeat.
	raceLife = 100 * time.Millisecond
)

// A race has a bit for each anchor that the packet may yet send a rival to, and two flags.
type race uint8

const (
	otherAims race = 1<<MaxAnchors - 1
	forked    race = 1 << MaxAnchors // it has a rival, or is one
	rivalry   race = 2 << MaxAnchors // it is one
)

func (p *Packet) isRival() bool { return p.race&rivalry != 0 }

// enterRace is for a packet that has just taken aim, and needs that long to its anchor.
func (r *Relay) enterRace(p *Packet, least time.Duration) {
	if !p.far || p.aim == 0 {
		return
	}
	if _, level := r.strongestAnchor(&p.To); 10*(field.Top-level) <= raceTenths*(field.Top-r.horizon.level) {
		return
	}
	for i, anchor := range p.To.Anchors.List() {
		if slot, takes := r.Fields.Quickest(anchor, r.idle); slot >= 0 && i != int(p.aim-1) && takes < least+raceSlack {
			p.race |= 1 << i
		}
	}
}

// fork returns a rival for the anchors whose ways leave the packet's here, or nil. The processor must have time to spare.
func (r *Relay) fork(now time.Duration, p *Packet) *Packet {
	others := p.race & otherAims
	if p.race &^= otherAims; others == 0 || p.aim == 0 || p.backBy != 0 || !p.short() || r.Links.Lag(now) >= firstLag {
		return nil
	}
	own := r.hopAimed(p)
	if own < 0 {
		return nil
	}
	var apart race
	for i, anchor := range p.To.Anchors.List() {
		if slot, _ := r.Fields.Quickest(anchor, r.idle); slot == own {
			p.race |= others & (1 << i)
		} else if slot >= 0 {
			apart |= others & (1 << i)
		}
	}
	if apart == 0 {
		return nil
	}
	p.race |= forked
	rival, first := *p, bits.TrailingZeros8(uint8(apart))
	rival.Payload, rival.aim, rival.race = slices.Clone(p.Payload), uint8(first+1), apart&^(1<<first)|forked|rivalry
	return &rival
}

type winner struct {
	until time.Duration
	sum   uint32
}

// winners are the last packets that have raced through a node.
type winners [4]winner

// beat takes a packet that has come, and reports whether another of its race came first.
func (ws *winners) beat(now time.Duration, p *Packet) bool {
	if p.race&forked == 0 {
		return false
	}
	sum := crc32.Update(uint32(p.From), crc32.IEEETable, p.Payload) ^ uint32(p.To.ID)
	if slices.ContainsFunc(ws[:], func(w winner) bool { return w.sum == sum && now < w.until }) {
		return true
	}
	copy(ws[1:], ws[:])
	ws[0] = winner{now + raceLife, sum}
	return false
}

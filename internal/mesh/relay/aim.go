package relay

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
)

// Bodies follow the current. A short packet that somebody waits for is aimed instead: it climbs the field of one anchor by
// the links with the least transit, until it meets its destination's own field. At the first price, limit or slip it
// follows the current for good. Only its sender picks the anchor, since stale transits could otherwise lead in a circle.

// short reports whether a packet is short, and holds up mail.
func (p *Packet) short() bool {
	return !p.Upkeep && !p.Leisurely && (p.Kind == Signal || p.Kind == Directory)
}

func (r *Relay) idle(slot int) bool {
	port := &r.ports[slot]
	return port.state == link.Up && port.toll.Nepers == 0 && port.tardy == 0 && r.wait(slot) <= freeWait
}

// takeAim is for this node's own packets.
func (r *Relay) takeAim(p *Packet) {
	if !p.short() || p.onTrail || p.aside != (aside{}) {
		return
	}
	var least time.Duration
	for i, anchor := range p.To.Anchors.List() {
		if slot, takes := r.Fields.Quickest(anchor, r.idle); slot >= 0 && (p.aim == 0 || takes < least) {
			p.aim, least = uint8(i+1), takes
		}
	}
	r.enterRace(p, least)
}

// hopAimed is nextHop for a packet with an aim. If it returns -1, the packet has lost that.
func (r *Relay) hopAimed(p *Packet) int {
	if p.slips == 0 && r.Fields.Level(p.To.ID) == field.None {
		if slot, _ := r.Fields.Quickest(p.To.Anchors[p.aim-1], r.idle); slot >= 0 {
			return slot
		}
	}
	p.aim = 0
	return -1
}

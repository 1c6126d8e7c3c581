package relay

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// A dead link takes 0.4 s to be given up, and the fields as long again to mend. A packet that must wait for that sends a
// scout: a copy that looks for a way round, downhill if it must. It lists each node at which it could not climb, and keeps
// out of those. The packet itself stays, so a false doubt or a search that fails costs it no time.
const (
	mostDeadEnds = 16

	// A scout goes downhill only by a link that has fewer packets waiting, and needs less time for it.
	scoutQueue   = 4
	scoutAirtime = 100 * time.Millisecond

	// A slower link, or one with a limit on airtime, takes the same scout once in this time. It remembers this many.
	scoutMemory = 10 * time.Minute
	mostScouts  = 1024
)

func (p *Packet) isScout() bool { return len(p.deadEnds) > 0 }

func (p *Packet) keepsOutOf(id wire.ID) bool { return slices.Contains(p.deadEnds, shortID(id)) }

// mayScout reports whether somebody is waiting for this very packet, and it has room for its list. A copy has other keepers.
func (p *Packet) mayScout() bool {
	awaited := p.Kind == Signal || p.Kind == Directory || p.Kind == Body && (p.Urgent || !p.Old && p.Behind <= Light)
	return awaited && !p.Upkeep && len(p.deadEnds) <= mostDeadEnds && len(p.Payload)+mostDeadEnds*deadEndSize <= MaxPayload
}

// scoutFrom copies all that the sender has told the destination, and forgets how the packet was being steered.
func (p *Packet) scoutFrom(id wire.ID) *Packet {
	return &Packet{Kind: p.Kind, Urgent: p.Urgent, Hops: p.Hops, From: p.From, FromAnchors: p.FromAnchors, To: p.To,
		Payload: slices.Clone(p.Payload), Head: p.Head, MadeAt: p.MadeAt, deadEnds: []uint16{shortID(id)}, cameBy: p.cameBy}
}

// waitFor takes a packet that stays with a doubtful link. It sends at most one scout from each node. But any body
// that waits for airtime sends one in each round, since no field will mend.
func (r *Relay) waitFor(now time.Duration, doubtful int, p *Packet) {
	l, round := r.Links.At(doubtful), &r.ports[doubtful].scouting
	if l.Need(now); (p.scouted || !p.mayScout()) && !(p.Kind == Body && l.UsedUp() && (!p.scouted || p.scoutedIn != round.number)) {
		return
	}
	scout := p.scoutFrom(r.id)
	if l.UsedUp() {
		scout.EndsAt = p.EndsAt
	}
	if slot := r.hopAsScout(scout); slot >= 0 && r.takeCustody(now, scout) {
		p.scouted, p.scoutedIn, scout.since, round.sent = true, round.number, now, true
		r.Detours++
		r.forwardScout(now, slot, scout)
	} else {
		round.refused = true
	}
}

// A scoutRound gives each body that waits for a link one scout. Other links take only a few at a time, so the first
// bodies would otherwise have all the turns, also after their scouts have arrived.
type scoutRound struct {
	number        uint8
	sent, refused bool // in the last pass over those bodies
}

// beginPass ends the round, unless the last pass found room for only some.
func (s *scoutRound) beginPass() {
	*s = scoutRound{number: s.number + wire.Bit(!s.sent || !s.refused, 1)}
}

// A scoutKey is the same for the scouts that one body sends from one node.
type scoutKey struct {
	quote  uint32
	origin uint16
}

func (p *Packet) scoutKey() scoutKey { return scoutKey{p.Quote(), p.deadEnds[0]} }

// forwardScout queues a scout for the link in a slot, or drops it.
func (r *Relay) forwardScout(now time.Duration, slot int, p *Packet) {
	if p.came != 0 { // it has not crossed the link that it was queued for
		for i := range r.ports {
			delete(r.ports[i].scouts, p.scoutKey())
		}
	}
	if slot >= 0 && r.takesScout(now, slot, p) {
		r.enqueue(now, slot, p)
	} else {
		r.endCustody(p)
	}
}

// takesScout keeps a body's repeated scouts from filling a radio, since the body cannot know that one has arrived.
func (r *Relay) takesScout(now time.Duration, slot int, p *Packet) bool {
	l, port := r.Links.At(slot), &r.ports[slot]
	if p.Kind != Body || l.Airtime(p.wireSize()) < scoutAirtime && l.Address().Transport().Airtime == 0 {
		return true
	}
	maps.DeleteFunc(port.scouts, func(_ scoutKey, at time.Duration) bool { return now-at >= scoutMemory })
	if _, taken := port.scouts[p.scoutKey()]; taken || len(port.scouts) >= mostScouts {
		return false
	}
	if port.scouts == nil {
		port.scouts = map[scoutKey]time.Duration{}
	}
	port.scouts[p.scoutKey()] = now
	return true
}

// hopAsScout is nextHop for a scout, which is dropped if that is -1.
func (r *Relay) hopAsScout(p *Packet) int {
	if direct := r.friendSlot(p.To.ID); direct >= 0 && r.ports[direct].state == link.Up && p.mayScout() {
		return direct
	}
	followed, wasNear := p.To.ID, p.near
	slot := r.highestFriend(p, followed)
	if tether := r.hopOnTether(p, false); slot < 0 && tether >= 0 && !p.keepsOutOf(r.Links.At(tether).ID) {
		slot = tether
	}
	if p.near = slot >= 0; !p.near {
		_ = slices.DeleteFunc(p.To.Anchors[:], r.uselessAnchor)
		followed, _ = r.strongestAnchor(&p.To)
		slot = r.highestFriend(p, followed)
	}
	if !p.keepsOutOf(r.id) && (slot < 0 || wasNear && !p.near || !r.climbs(p, followed, slot)) {
		p.deadEnds = append(p.deadEnds, shortID(r.id))
		if back := p.cameBy - 1; slot < 0 && r.ports[back].state == link.Up {
			slot = back
		}
	}
	if !p.mayScout() {
		return -1
	}
	return slot
}

// uselessAnchor reports whether a landmark is this node, or a friend that may have died.
func (r *Relay) uselessAnchor(id wire.ID) bool {
	slot := r.friendSlot(id &^ 1)
	return id == r.Landmark || slot >= 0 && r.ports[slot].state != link.Up
}

// climbs reports whether a scout goes uphill through this node, or has only now left a dead end and goes uphill from here.
func (r *Relay) climbs(p *Packet, followed wire.ID, slot int) bool {
	level, back := r.Fields.Level(followed), p.cameBy-1
	cameUp := r.ports[back].state != link.Up || r.Fields.FriendLevel(followed, back) < level || p.keepsOutOf(r.Links.At(back).ID)
	return cameUp && level != field.None && r.Fields.FriendLevel(followed, slot) > level
}

// highestFriend is the slot of the friend who would give this node most voltage, among those whom a scout may go to, or -1.
func (r *Relay) highestFriend(p *Packet, followed wire.ID) int {
	slot, best, own := -1, field.None, r.Fields.Level(followed)
	for l := range r.Links.All() {
		level := r.Fields.FriendLevel(followed, l.Slot)
		if level == field.None || l.State() != link.Up || p.keepsOutOf(l.ID) {
			continue
		}
		if idle := r.ports[l.Slot].len() < scoutQueue && l.Airtime(p.wireSize()) < scoutAirtime; !idle && (level <= own || own == field.None) {
			continue
		}
		cable := r.Cable(l)
		if level -= field.Level((cable.Length + cable.Price) * float64(field.Neper)); slot < 0 || level > best {
			slot, best = l.Slot, level
		}
	}
	return slot
}

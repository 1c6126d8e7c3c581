package relay

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// A question has just shown that its path works, while the fields that lead back may be under repair or yet to come.
// So it leaves a footprint at each node, and its answer retraces those. Where one is missing, the answer follows the
// fields. Each is used once, so no circle of them can hold a packet.
const (
	footprintLife = time.Second
	// The answer leaves footprints for the request, and that for the receipt. Then the fields choose again, or two nodes that
	// kept talking would keep their path for good.
	mostReturns = 3

	longestQuestion = 24 // bytes of text
)

type footprint struct {
	until   time.Duration
	pair    uint32
	slot    uint8
	returns uint8 // of the packet that left it
}

// footprints are a cache: a new one may take the place of another pair's.
type footprints [128]footprint

// of returns the place for the footprint of one node's packets to another, and what stands for the two.
func (fs *footprints) of(from, to wire.ID) (f *footprint, pair uint32) {
	hash := wire.Mix(wire.Mix(uint64(from)) + uint64(to&^1)) // a landmark answers as its node
	return &fs[hash%uint64(len(fs))], uint32(hash >> 32)
}

// find returns nil if there is no fresh footprint.
func (fs *footprints) find(now time.Duration, from, to wire.ID) *footprint {
	if f, pair := fs.of(from, to); f.pair == pair && now < f.until {
		return f
	}
	return nil
}

// retraces reports whether a packet takes up a footprint. Bodies never do, since they are split by current.
func (r *Relay) retraces(now time.Duration, p *Packet) bool {
	if p.Upkeep || p.onTrail || p.isScout() || p.aside != (aside{}) || p.Kind != Signal && p.Kind != Directory {
		return false
	}
	f := r.footprints.find(now, p.To.ID, p.From)
	if f != nil {
		f.until, p.backBy, p.returns = 0, int(f.slot)+1, f.returns+1
	}
	return f != nil
}

// asksAsBody reports whether a packet may be a question that travels as a body: a repeated one, or one on a thin way.
// The sender of that may have just been cut off from the anchors that it names.
func (p *Packet) asksAsBody() bool {
	return p.Repeat || p.Kind == Body && p.Patient && p.text() <= longestQuestion
}

// tread leaves the footprint of a packet that may be replied to.
func (r *Relay) tread(now time.Duration, slot int, p *Packet) {
	if p.Upkeep || p.returns >= mostReturns || p.FromAnchors == (Anchors{}) || p.Kind != Signal && p.Kind != Directory && !p.asksAsBody() {
		return
	}
	mayHaveCircled := p.slips > 0 || p.fallbacks > 0 || p.isScout() || p.aside != aside{}
	if !mayHaveCircled || r.footprints.find(now, p.From, p.To.ID) == nil {
		f, pair := r.footprints.of(p.From, p.To.ID)
		*f = footprint{now + footprintLife, pair, uint8(slot), p.returns}
	}
}

// hopBack is nextHop for a packet that has taken up a footprint, or else -1.
func (r *Relay) hopBack(p *Packet) int {
	if slot := p.backBy - 1; slot >= 0 && r.ports[slot].state == link.Up {
		return slot
	}
	return -1
}

// JustAsked reports whether a signal for that node could retrace one of its packets.
func (r *Relay) JustAsked(now time.Duration, id wire.ID) bool {
	return r.footprints.find(now, id, r.id) != nil
}

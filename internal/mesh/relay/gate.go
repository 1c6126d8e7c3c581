package relay

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A sender outside a stub often cannot tell that a very thin link lies beyond the anchors that it knows. Its timeouts are then
// far too short, and its repeats would take the link from first tries. So the gate drops them, and tells it to wait.
const (
	// An answer is taken to need this long, and the wait for the link once more.
	answerAcross = 3 * time.Second
	// A flow's packets that come within this time share one fate. If a repeat were stopped and the check that goes with it
	// were not, the sender would take the gate for a faulty relay, and try to go round it.
	together = 250 * time.Millisecond

	// A repeat is this much longer than its first try at most. One that is longer has a body where that was only a question.
	repeatGrows = 24

	mostCrossers = 1024
)

// A crosser is a flow that has lately sent something across a gate.
type crosser struct {
	answerBy time.Duration
	judgedAt time.Duration
	stopped  bool    // by that judgement
	from     Anchors // of the last that has crossed
	longest  int     // text that has crossed since the last answer
}

// stopsAtGate reports whether a packet is not worth the link in a slot, if that parts a stub from the rest.
func (r *Relay) stopsAtGate(now time.Duration, slot int, p *Packet) bool {
	switch {
	case p.Hops == 0 || !r.Fields.Parts(slot):
		return false
	case p.Kind == Directory:
		return r.Local != nil && r.Fields.SideHasLandmark() && r.Local(p) || r.waitsAlready(slot, p)
	case p.Kind != Body && p.Kind != Signal:
		return false
	case p.Upkeep: // a twin, which no sender makes that knows of the link
		return true
	}
	port := &r.ports[slot]
	c := port.crossers[flowOf(p)]
	if now >= c.judgedAt+together {
		if c.judgedAt, c.stopped = now, p.Repeat && now < c.answerBy && !p.movedFrom(c.from) && p.text() <= c.longest+repeatGrows; c.stopped && !p.Urgent {
			r.Send(now, &Packet{Kind: Notice, To: p.source(), Payload: Delay{To: p.To.ID, Next: c.answerBy - now}.encode()})
		}
	}
	stops := c.stopped && !p.Urgent && (p.Repeat || p.Kind == Signal) && p.text() <= c.longest+repeatGrows
	if !stops {
		c.longest, c.from = max(c.longest, p.text()), p.FromAnchors
		c.answerBy = now + min(answerAcross+2*r.wait(slot)+port.friendsWait, 2*longestQuiet)
	}
	port.noteCrosser(now, flowOf(p), c)
	return stops
}

// waitsAlready reports whether a directory packet with the same gist is queued for a link. A stub's landmark cannot see the
// queue on the way in, so it asks one exit after another, and each sends the whole record.
func (r *Relay) waitsAlready(slot int, p *Packet) bool {
	if r.Gist == nil {
		return false
	}
	digest, ok := r.Gist(p)
	return ok && slices.ContainsFunc(r.ports[slot].lanes[p.lane()].packets, func(other *Packet) bool {
		if other.Kind != Directory || other.To != p.To {
			return false
		}
		its, ok := r.Gist(other)
		return ok && its == digest
	})
}

// answeredAcross takes any packet that a link has brought. A sender that repeats itself after an answer knows what is missing.
// So does one whose try has been given up.
func (p *port) answeredAcross(packet *Packet) {
	switch {
	case len(p.crossers) == 0:
	case packet.Kind == Signal:
		delete(p.crossers, [2]wire.ID{packet.To.ID, packet.From})
	case packet.Kind == Notice:
		if d, err := ParseDelay(packet.Payload); err == nil && d.Next == 0 {
			delete(p.crossers, [2]wire.ID{packet.To.ID, d.To})
		}
	}
}

func (p *port) noteCrosser(now time.Duration, flow [2]wire.ID, c crosser) {
	if len(p.crossers) >= mostCrossers || p.len() == 0 {
		maps.DeleteFunc(p.crossers, func(_ [2]wire.ID, c crosser) bool { return now >= c.answerBy })
	}
	if p.crossers == nil {
		p.crossers = map[[2]wire.ID]crosser{}
	}
	if len(p.crossers) < mostCrossers {
		p.crossers[flow] = c
	}
}

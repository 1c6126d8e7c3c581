package relay

import (
	"math"
	"time"

	"harborline.example/voltmesh/internal/field"
	"harborline.example/voltmesh/internal/link"
	"harborline.example/voltmesh/internal/wire"
)

// A hot link grows resistance. Its price rises quickly while it is asked for more than a share of its rate, and
// falls slowly, so that traffic which has moved away does not rush back. Each end prices its own direction.
const (
	priceStep   = time.Second
	targetUse   = 0.6
	priceGain   = 1.5
	fastestRise = 2.0 // nepers a step
	fastestFall = 0.05
	// When all ways across a cut are hot, their prices would rise together for ever. So a price has a ceiling,
	// which grows with the link's queue: among full links, traffic still leans toward the shortest wait.
	leastCeiling   = 8.0
	ceilingPerWait = 4.0 // nepers for each factor of e in the wait
	fallToCeiling  = 0.5 // nepers a step
	// What a link adds to a packet on the wire, roughly.
	linkOverhead = 60
)

// A toll is one link's price, and what it is worked out from.
type toll struct {
	price   float64
	sent    int           // bytes in this step
	waited  time.Duration // the shortest wait of a packet in this step
	lastUse float64
}

// charge counts a packet that is leaving. Keepers' copies have no other way to go, and don't count.
func (r *Relay) charge(now time.Duration, slot int, p *Packet, size int) {
	if t := &r.ports[slot].toll; p.Kind != Keeping {
		if p.Kind == Body || p.Kind == Bulk {
			t.waited = min(t.waited, now-p.since)
		}
		t.sent += size + linkOverhead
		if r.priceAt == wire.Never {
			r.priceAt = now + priceStep
		}
	}
}

func (r *Relay) reprice(now time.Duration) {
	r.priceAt = wire.Never
	for l := range r.Links.All() {
		p := &r.ports[l.Slot]
		t, use := &p.toll, float64(p.toll.sent)*8/1000/priceStep.Seconds()/float64(l.KbitPerS())
		if !l.RateKnown() {
			use = 0
		}
		// A queue that never emptied shows demand that the link could not carry, whatever its nominal rate.
		ceiling := leastCeiling
		if t.waited != wire.Never && t.waited > congestedAfter && len(p.ready) > 0 {
			use = 1 + t.waited.Seconds()/priceStep.Seconds()
			ceiling += ceilingPerWait * math.Log(float64(t.waited)/float64(congestedAfter))
		}
		// It takes two hot steps in a row, so that one large message moves no voltage.
		change := priceGain * math.Log(use/targetUse)
		if change > 0 && t.lastUse < targetUse/2 {
			change = 0
		}
		was := t.price
		price := max(0, was+min(fastestRise, max(-fastestFall, change)))
		*t = toll{price: min(price, max(ceiling, was-fallToCeiling)), waited: wire.Never, lastUse: use}
		if t.price != was && p.state.InCircuit() {
			r.Fields.Connect(now, l.Slot, r.Cable(l), true)
		}
		if t.price > 0 && len(p.ready) > 1 { // the currents are no longer those that filled this queue
			r.reroute(now, l.Slot)
		}
		if t.price > 0 || use >= targetUse/2 {
			r.priceAt = now + priceStep
		}
	}
}

// Cable is a link's place in the circuit.
func (r *Relay) Cable(l *link.Link) field.Cable {
	cable := field.NewCable(l.ExpectedDelay(), l.KbitPerS())
	cable.Price = r.ports[l.Slot].toll.price
	return cable
}

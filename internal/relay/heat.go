package relay

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A small field feels no prices, because it must reach its anchors. But one busy name can fill a link, and a node
// that has no other way up can't spare it. So that node makes the field hot: it feels the node's prices, and the
// traffic turns aside further back. The bodies tell their destination, which turns its voltage up to keep its reach.
const (
	// HotFor is how long a small field stays hot after it last gave cause.
	HotFor = 30 * time.Second

	hotBodies = 24  // held for its destination
	hotShare  = 0.1 // of what a link with hotPrice has carried in a step
	hotPrice  = 1.0
)

// watchField counts a body that is leaving by a link with that toll.
func (r *Relay) watchField(t *toll, p *Packet) {
	if !p.near {
		return
	}
	if _, hot := r.hot[p.To.ID]; hot && t.Nepers > 0 {
		p.Steered = true
	}
	if t.Nepers >= hotPrice {
		if t.byField == nil {
			t.byField = map[wire.ID]int{}
		}
		t.byField[p.To.ID] += p.wireSize()
	}
}

// heat decides which fields are hot at this node.
func (r *Relay) heat(now time.Duration) {
	for to, b := range r.load.byDestination {
		if b.bodies >= hotBodies {
			r.hot[to] = now + HotFor
		}
	}
	for slot := range r.ports {
		t := &r.ports[slot].toll
		for to, bytes := range t.byField {
			if float64(bytes) >= max(hotShare*float64(t.sent), 2*maxWireSize) {
				r.hot[to] = now + HotFor
			}
		}
		t.byField = nil
	}
	for _, to := range slices.Sorted(maps.Keys(r.hot)) {
		if r.Fields.Heat(now, to, now < r.hot[to]); now >= r.hot[to] {
			delete(r.hot, to)
		}
		r.priceAt = now + PriceStep
	}
}

package rival

import (
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// delayPerNeper is the delay that makes a link of Voltmesh's circuit one neper longer.
const delayPerNeper = 5 * time.Millisecond

// A toll is one arc's price, and what it is worked out from.
type toll struct {
	relay.Price
	sent, queued int // bytes on the wire: of this step, and in the lanes
}

func (p *packet) wireSize() int { return p.size + radio.Headers }

// reprice steps every price, which all nodes then know. What waits for a priced arc may take another way.
func (r *run) reprice() {
	var crowded []int32
	for i := range r.ports {
		port := &r.ports[i]
		t, airtime := &port.toll, func(bytes int) time.Duration { return time.Duration(float64(bytes) * 8e6 / port.out.KbitPerS) }
		if *t == (toll{}) {
			continue
		}
		t.Step(float64(airtime(t.sent))/float64(relay.PriceStep), airtime(t.queued))
		t.sent, r.arcs[i].cost = 0, port.out.Delay+time.Duration(t.Nepers*float64(delayPerNeper))
		if t.Nepers > 0 && t.queued > 0 {
			crowded = append(crowded, int32(i))
		}
	}
	for _, arc := range crowded {
		r.reroute(arc)
	}
}

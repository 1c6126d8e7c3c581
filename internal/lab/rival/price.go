package rival

import (
	"math"
	"time"
)

// These are the rule and the figures of internal/relay/price.go, which must be kept in step with them.
const (
	targetUse      = 0.6
	priceGain      = 1.5
	fastestRise    = 2.0
	fastestFall    = 0.05
	leastCeiling   = 8.0
	ceilingPerWait = 4.0
	fallToCeiling  = 0.5
	congestedAfter = 150 * time.Millisecond
	// What a price counts for a packet beyond its UDP payload.
	priceOverhead = 28
	// delayPerNeper is the delay that makes a link of the circuit one neper longer.
	delayPerNeper = 5 * time.Millisecond
)

// A toll is one arc's price in nepers, and what it is worked out from.
type toll struct {
	price, lastUse float64
	sent, pieces   int
	waited         time.Duration // the shortest wait of those pieces
}

func (t *toll) charge(now time.Duration, p *packet) {
	if t.sent += p.size + priceOverhead; p.lane != receipts {
		if t.pieces++; t.pieces == 1 || now-p.since < t.waited {
			t.waited = now - p.since
		}
	}
}

func (t *toll) step(kbitPerS float64, backlogged bool) {
	use, ceiling := float64(t.sent)*8/1000/tick.Seconds()/kbitPerS, leastCeiling
	if t.waited > congestedAfter && backlogged {
		use = 1 + t.waited.Seconds()/tick.Seconds()
		ceiling += ceilingPerWait * math.Log(float64(t.waited)/float64(congestedAfter))
	}
	change := priceGain * math.Log(use/targetUse)
	if change > 0 && t.lastUse < targetUse/2 {
		change = 0
	}
	price := max(0, t.price+min(fastestRise, max(-fastestFall, change)))
	*t = toll{price: min(price, max(ceiling, t.price-fallToCeiling)), lastUse: use}
}

// reprice steps every price, which all nodes then know. What waits for a priced arc may take another way.
func (r *run) reprice() {
	var priced []int32
	for i := range r.ports {
		port := &r.ports[i]
		port.toll.step(port.out.KbitPerS, port.head != [lanes]*packet{})
		r.arcs[i].cost = port.out.Delay + time.Duration(port.toll.price*float64(delayPerNeper))
		if port.toll.price > 0 {
			priced = append(priced, int32(i))
		}
	}
	for _, arc := range priced {
		r.reroute(arc)
	}
}

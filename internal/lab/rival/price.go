package rival

import (
	"math"
	"time"

	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// delayPerNeper is the delay that makes a link of Voltmesh's circuit one neper longer.
const delayPerNeper = 5 * time.Millisecond

// A toll is one arc's price, and what it is worked out from.
type toll struct {
	nepers, lastUse float64
	sent, queued    int // bytes on the wire: of this step, and in the lanes
}

// A price rises quickly while an arc is asked for more than a share of its rate, and falls slowly. It has a ceiling, which
// grows with the use and the queue, or the prices of a full cut would rise together for ever.
const (
	targetUse                               = 0.6
	congestedAfter                          = 150 * time.Millisecond
	fastestRise, fastestFall, fallToCeiling = 1.5, 0.025, 0.25 // nepers a step

	leastCeiling   = 8.0
	ceilingPerUse  = 20.0 // nepers for each whole rate beyond targetUse
	ceilingPerWait = 4.0  // nepers for each factor of e in the wait
)

// step takes the share of the rate that was used in the last one, and the wait in the queue.
func (t *toll) step(use float64, wait time.Duration) {
	ceiling := leastCeiling + ceilingPerUse*max(0, min(use, t.lastUse, 1)-targetUse)
	if wait > congestedAfter { // demand that the link could not carry
		use = 1 + wait.Seconds()/relay.PriceStep.Seconds()
		ceiling += ceilingPerWait * math.Log(float64(wait)/float64(congestedAfter))
	}
	change := min(fastestRise, max(-fastestFall, math.Log(use/targetUse)))
	if t.lastUse < targetUse/2 { // one burst moves no voltage
		change = min(change, 0)
	}
	if max(use, t.lastUse) < targetUse/4 { // nearly idle, so the flood is over
		change = -max(fallToCeiling, t.nepers/5)
	}
	t.nepers, t.lastUse = min(max(0, t.nepers+change), max(ceiling, t.nepers-fallToCeiling)), use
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
		t.step(float64(airtime(t.sent))/float64(relay.PriceStep), airtime(t.queued))
		t.sent, r.arcs[i].cost = 0, port.out.Delay+time.Duration(t.nepers*float64(delayPerNeper))
		if t.nepers > 0 && t.queued > 0 {
			crowded = append(crowded, int32(i))
		}
	}
	for _, arc := range crowded {
		r.reroute(arc)
	}
}

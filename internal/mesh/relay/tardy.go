package relay

import (
	"math"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
)

// A friend that is short of processor time is resistance that only this node feels, like a queue. A price would lead more
// mail round it, but its adverts would be more work for the very nodes that are behind: see journal/near-the-floor.md.
//
// The current falls by a factor of e for each this much of the friend's wait. The nodes behind it are often as slow.
const tardyPerNeper = 3 * time.Millisecond

// resistTardy weakens the currents to such friends. All still lead uphill.
func (r *Relay) resistTardy(currents []field.Current) {
	for i, c := range currents {
		if wait := r.ports[c.Slot].tardy; wait > 0 {
			currents[i].Amps *= math.Exp(-min(float64(wait)/float64(tardyPerNeper), field.MostPrice))
		}
	}
}

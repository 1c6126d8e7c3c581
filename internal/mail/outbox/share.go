package outbox

import (
	"maps"
	"slices"
	"time"
)

// shareBodies gives the letters that were replayed their alerts' bodies. A waiting letter whose alert was lost is lost
// with it. To cancel it instead would keep its name from getting the alert when that is started again. The loss is
// written down, or that alert would bring the letter back to life.
func (o *Outbox) shareBodies(now time.Duration) {
	lost := map[BodyID]bool{}
	for number, m := range o.byNumber {
		if m.shared == 0 || !m.pending() || m.bodiless || m.isNoted() {
			continue
		}
		shared, found := o.author.Shared(m.shared)
		if lostAt, was := o.disowned.at[m.shared.lostID()]; was && o.log.Key(number).Less(o.log.Key(lostAt)) {
			delete(o.byNumber, number)
		} else if !found {
			lost[m.shared] = true
			delete(o.byNumber, number)
		} else { // one that an earlier release wrote has no hash of its key, and its pieces may be under way
			m.sharedBody, m.trailer = shared.Body, shared.Trailer[:min(len(shared.Trailer), max(0, m.size-len(shared.Body)))]
		}
	}
	for _, id := range slices.Sorted(maps.Keys(lost)) {
		o.disown(now, id.lostID())
	}
}

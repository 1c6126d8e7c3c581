package outbox

import (
	"maps"
	"slices"
	"time"
)

// shareBodies gives the letters that were replayed their alerts' bodies. A waiting letter whose alert was lost is lost
// with it. To cancel it instead would keep its name from getting the alert when that is started again. The loss is
// written down, or that alert would bring the letter back to life.
func (ld *loader) shareBodies(now time.Duration) {
	o := ld.o
	lost := map[BodyID]bool{}
	for number, m := range o.catalog.byNumber {
		if m.shared == 0 || !m.pending() || m.bodiless || m.isNoted() {
			continue
		}
		shared, found := o.author.Shared(m.shared)
		if lostAt, was := o.disowned.at[m.shared.lostID()]; was && ld.log.Key(number).Less(ld.log.Key(lostAt)) {
			delete(o.catalog.byNumber, number)
		} else if !found {
			lost[m.shared] = true
			delete(o.catalog.byNumber, number)
		} else { // one that an earlier release wrote has no hash of its key, and its pieces may be under way
			m.sharedBody, m.trailer = shared.Body, shared.Trailer[:min(len(shared.Trailer), max(0, m.size-len(shared.Body)))]
		}
	}
	for _, id := range slices.Sorted(maps.Keys(lost)) {
		o.disowned.disown(now, id.lostID())
	}
}

package outbox

import (
	"maps"
	"slices"
	"time"
)

// Lull says that the office's slowness has ended, as when a busy radio channel falls silent. The waits that allowed for it are cut short.
func (o *Outbox) Lull(now time.Duration) {
	for _, name := range slices.Sorted(maps.Keys(o.names)) {
		if q := o.names[name].queue; q != nil && q.IsSet() {
			o.way(now, name, q)
			q.path.Lull(now)
			q.lookAt = min(q.lookAt, now+q.path.Backoff(q.misses))
			q.sweepAt = min(q.sweepAt, now+max(q.path.Backoff(q.sweeps), leastSweep))
			o.queues.Hasten(q, now)
		}
	}
}

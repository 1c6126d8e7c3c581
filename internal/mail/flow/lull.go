package flow

import "time"

// Lull says that the queues of which relays have told are most likely gone. One that is not will tell again.
func (p *Path[T]) Lull(now time.Duration) {
	p.patientUntil, p.noticedUntil = min(p.patientUntil, now), min(p.noticedUntil, now)
}

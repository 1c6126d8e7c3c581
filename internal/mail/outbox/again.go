package outbox

import "time"

// tryAgain is for a client's new letter. Its name may be back, so it does not inherit the long waits of earlier ones.
func (q *queue) tryAgain(now time.Duration) {
	switch {
	case q.misses > 0:
		q.o.Office.Hurry(now, q.to.name)
	case q.path.TimedOut() && !q.path.Held(now) && !q.crowded(now):
		q.o.Reachable(now, q.to.name, false)
	}
}

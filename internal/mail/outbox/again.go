package outbox

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

// tryAgain is for a client's new letter. Its name may be back, so it does not inherit the long waits of earlier ones.
func (q *queue) tryAgain(now time.Duration) {
	switch q.resumed = false; {
	case q.misses > 0:
		q.waitsAt = now
		q.o.Office.Hurry(now, q.to.name)
	case q.path.TimedOut() && !q.path.Held(now) && !q.crowded(now):
		q.o.Reachable(now, q.to.name, false)
	}
}

// turn is when a queue whose route has returned may send. Only one that needs little of its 30 s waits long, and no letter
// spends more than half of what is left before its deadline. A timeout outlives a cut, so a long one shortens the turn.
func (q *queue) turn(now time.Duration, found bool) time.Duration {
	const someLetters, someBytes = 64, 16 << 10
	const lastTry, usualTimeout = 24 * time.Second, 2 * time.Second // a third try leaves by then
	if q.misses == 0 {
		q.waitsAt = now
	}
	if q.misses == 0 || !found || q.urgent() {
		q.foundAt = 0
		return now
	}
	q.foundAt = cmp.Or(q.foundAt, now)
	most := wire.Never
	if _, bytes := q.path.Waiting(); bytes > someBytes || q.letters > someLetters || q.path.Limit().Thin != 0 {
		most = post.BriefTurns
	} else if timeout := q.path.Timeout(); timeout > usualTimeout {
		most = max(post.BriefTurns, lastTry-2*timeout)
	}
	for m, n := q.open.first, 0; m != nil && n < someLetters; m, n = m.after, n+1 {
		most = min(most, (m.due-q.o.log.Clock(now))/2)
	}
	return q.o.Office.Turn(now, q.waitsAt, q.foundAt, most)
}

// resume is for a queue that has a way, and its turn. After an outage thousands do so at once, and would fill the lanes of
// fresh mail at the first links that are back. So they take the backlog's, where no link is so thin that it makes that a long wait.
func (q *queue) resume(now time.Duration) {
	if q.misses == 0 {
		return
	}
	if !q.o.Office.Absent(q.to.name) {
		q.path.Returned()
	}
	q.misses, q.resumed = 0, now >= q.waitsAt+worthHaste && q.path.Limit().Thin <= field.MostRoomy
}

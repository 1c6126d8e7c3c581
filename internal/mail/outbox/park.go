package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A failed letter that never left waits only to be called expired, and its name may not exist. So once a name with no
// other mail has been silent for this long, it is neither tried nor looked up until the directory lists it.
const parkAfter = time.Minute

// parked are the queues of such names. It is a [post.Roster].
type parked struct {
	outbox *Outbox
	roster[*queue]
}

// park reports whether a queue that is about to run need not.
func (p *parked) park(now time.Duration, q *queue) bool {
	if q.parked {
		p.remove(q)
		q.parkAt = 0
	}
	if !q.path.Silent() || q.parkAt == 0 {
		q.parkAt = now + parkAfter
	}
	if now < q.parkAt || q.open.letters+q.stopped.letters+q.uncopied.letters > 0 || q.empty() || !q.yard.empty() {
		return false
	}
	q.parkAt = now + parkAfter
	for m := q.cancelled.first; m != nil; m = m.after {
		if m.left || m.probe && q.o.roles.seeks(q.to.name) {
			return false
		}
	}
	if q.parked = p.add(q.to.name.ID(), q); q.parked {
		q.path.Restart(q.lost)
		p.outbox.Office.Watch(now, p)
	}
	return q.parked
}

func (p *parked) remove(q *queue) {
	if q.parked = false; p.drop(q.to.name.ID()) {
		p.outbox.Office.Unwatch(p)
	}
}

func (p *parked) SetListed(now time.Duration, id wire.ID, listed bool) {
	if q := p.byID[id]; q != nil && listed {
		q.lookAt = now
		p.outbox.queues.Hasten(q, now)
		p.outbox.Wake()
	}
}

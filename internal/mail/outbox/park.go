package outbox

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A failed letter that never left waits only to be called expired, and its name may not exist. So once a name with no
// other mail has been silent for this long, it is neither tried nor looked up until the directory lists it.
const parkAfter = time.Minute

// parked are the queues of such names. It is a [post.Roster].
type parked struct {
	outbox *Outbox
	queues map[wire.ID]*queue
	sorted []wire.ID // nil if it lacks some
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
	if now < q.parkAt || q.open.letters+q.stopped.letters+q.uncopied.letters > 0 || q.empty() {
		return false
	}
	q.parkAt = now + parkAfter
	for m := q.cancelled.first; m != nil; m = m.after {
		if m.left {
			return false
		}
	}
	id, o := q.to.name.ID(), p.outbox
	if p.queues[id] != nil { // another name has that ID
		return false
	}
	if p.queues == nil {
		p.queues = map[wire.ID]*queue{}
	}
	q.path.Restart(q.lost)
	q.parked, p.queues[id], p.sorted = true, q, nil
	o.Office.Watch(now, p)
	return true
}

func (p *parked) remove(q *queue) {
	q.parked = false
	if delete(p.queues, q.to.name.ID()); len(p.queues) == 0 {
		p.queues, p.sorted = nil, nil
		p.outbox.Office.Unwatch(p)
	}
}

func (p *parked) Next(from wire.ID) (wire.ID, bool) {
	if p.sorted == nil {
		p.sorted = slices.Sorted(maps.Keys(p.queues))
	}
	if i, _ := slices.BinarySearch(p.sorted, from); i < len(p.sorted) {
		return p.sorted[i], true
	}
	return 0, false
}

func (p *parked) SetListed(now time.Duration, id wire.ID, listed bool) {
	if q := p.queues[id]; q != nil && listed {
		q.lookAt = now
		p.outbox.queues.Hasten(q, now)
		p.outbox.Wake()
	}
}

func (p *parked) Listed(wire.ID) bool { return false }

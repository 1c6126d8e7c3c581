package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// A name in line is looked at this often, since it may have turned out to be near.
const lineReview = time.Second

// takeTurn reports whether the queue may send. Silent names need no turn, as they get one datagram at a time. Nor do
// near names wait for the sake of a full link that they do not cross.
func (o *Outbox) takeTurn(now time.Duration, q *queue) bool {
	if q.path.TimedOut() || q.urgent() || o.turns.Pressed(now) && o.near(now, q.to.name) {
		o.turns.Leave(q)
		return true
	}
	return o.turns.Take(q, q.path.Unsent())
}

// near trusts a name's own marks over the directory, which may have heard from beyond a link that was not yet full.
func (o *Outbox) near(now time.Duration, name identity.Name) bool {
	return !o.congested(now, name) && o.Office.Near(now, name)
}

func (o *Outbox) giveTurns(now time.Duration) {
	for q, ok := o.turns.Next(); ok; q, ok = o.turns.Next() {
		o.queues.Hasten(q, now)
	}
}

func (o *Outbox) admitToJam(now time.Duration, offer *mail.Offer) error {
	wait := o.turns.Refuse(now, len(offer.Body), o.congested(now, offer.To))
	if wait > 0 && offer.To != o.name && !o.near(now, offer.To) {
		return &mail.Busy{Cause: "the way out of this part of the network is congested", RetryAfter: wait}
	}
	return nil
}

func (o *Outbox) congested(now time.Duration, name identity.Name) bool {
	d := o.names[name]
	return d != nil && d.queue != nil && d.queue.path.Congested(now)
}

package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
)

// escort spares a letter that has gone ahead the round trip to a friend. The note of its era goes to the first friend on its
// way, with the request. That friend sends the request on once it has synced the note, so the letter leaves no sooner than
// it is safe. Here it counts as having left from now on.
func (q *queue) escort(now time.Duration) {
	office, m := q.o.Escorts, q.next
	if office == nil || m == nil || !m.bound || m.left || len(q.asks) > 0 || !q.hasDrafts(now, m) || !q.idle(now) ||
		!q.path.MaySend(false) || !q.reached(m.ready, maillog.Durable) {
		return
	}
	if q.escorted = m; q.nextPart(now).of == m {
		if entrust := q.o.log.Copier.Escort(now, office.FirstHop(now, q.to.name), m.ready); entrust != nil {
			datagram, parts := q.pack(now)
			q.path.Sent(now, q.o.Serial, len(datagram), cargo{parts, q.newest, now})
			entrust(office.Entrust(now, q.to.name, datagram))
		}
	}
	q.escorted = nil
}

package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/copies"
)

// escort spares a letter that has gone ahead the round trip to a friend. The note of its era goes to the first friend on its
// way, with the request. That friend sends the request on, and answers for the note: see keeper/escort.go.
// Here it counts as having left from now on.
//
// A short letter for a friend on a thin link does the same with its body, which saves two packets.
func (q *queue) escort(now time.Duration) {
	office, m := q.o.Escorts, q.next
	if office == nil || m == nil || !m.bound || m.left || len(q.asks) > 0 || !q.path.MaySend(false) {
		return
	}
	drafted, gated := q.mayEscort(now, m)
	if !drafted && !gated || !q.reached(m.ready, maillog.Durable) {
		return
	}
	switch q.escorted = m; {
	case q.nextPart(now).of != m:
	case drafted:
		if entrust := q.o.log.Copier.Escort(now, office.FirstHop(now, q.to.name), m.ready); entrust != nil {
			datagram, parts := q.pack(now)
			q.path.Sent(now, q.o.Serial, len(datagram), cargo{parts, q.newest, now})
			entrust(office.Entrust(now, q.to.name, datagram))
		}
	default:
		if gate, ok := q.o.log.Copier.Gate(now, q.to.name, m.ready); ok {
			q.sendParts(now, &gate)
		}
	}
	q.escorted = nil
}

func (q *queue) mayEscort(now time.Duration, m *message) (drafted, gated bool) {
	return q.o.Escorts != nil && q.hasDrafts(now, m) && q.idle(now), m.size <= longestGated && q.goesDirect()
}

// expedite is for a letter whose note has just been written.
func (q *queue) expedite(now time.Duration, m *message) {
	way := copies.OnceVouched
	if drafted, gated := q.mayEscort(now, m); m == q.next && (drafted && q.o.log.Reached(maillog.Durable, m.number) || gated) {
		way = copies.ByEscort
	} else if m != q.next || !q.idle(now) || letter.Count(m.size) > fewPieces { // a long body would hardly notice
		return
	}
	q.expedited = m.ready
	q.o.log.Copier.Expedite(batch.Span{First: m.ready, Last: q.o.log.Head()}, way)
}

func (q *queue) goesDirect() bool { return q.o.Escorts != nil && q.o.Escorts.GoesDirect(q.to.name) }

// longestGated leaves room for the gate in a datagram. A longer letter would not share a radio's frame with its note anyway.
const longestGated = 400

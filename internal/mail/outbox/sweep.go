package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// A sweep begins with this many letters of each chain, which is about a datagram.
	sweepSize  = 32
	leastSweep = time.Second
	// A path's timeout goes by its bodies, which a signal does not wait for.
	longestApartGap = 10 * time.Second
)

// sweep asks again about the first letters that the destination has acknowledged, and not answered.
// Only open ones are sure to settle in order, so the others also take turns.
func (q *queue) sweep(now time.Duration) {
	asked := q.sweepSidings(now)
	for _, c := range [...]*chain{&q.open, &q.cancelled, &q.stopped, &q.uncopied} {
		if c.swept = c.first; c.round == nil && c != &q.open {
			c.round = c.first
		}
		asked = q.sweepOn(now, c, sweepSize) || asked
	}
	if asked {
		q.sweeps++
	}
	q.sweepAt = now + max(q.path.Backoff(q.sweeps), leastSweep)
}

func (q *queue) sweepOn(now time.Duration, c *chain, letters int) (asked bool) {
	patience := max(q.path.Timeout(), leastSweep)
	for _, next := range [...]**message{&c.swept, &c.round} {
		for n := 0; *next != nil && n < letters; *next, n = (*next).after, n+1 {
			m := *next
			held := m.asking == askAcked || m.asking == notAsking && (m.decided() || c == &q.cancelled || m.cancelled() || m.acked.Missing(m.size) < 0)
			if held && now >= m.heardAt+patience {
				asked = true
				q.o.ask(now, m)
			}
		}
	}
	return asked
}

// answered is for a letter that is about to leave its chain. If that took an ask, the sweep goes two letters further.
// So it doubles with each round trip, as fast as the path allows, and ends where the verdicts do.
func (o *Outbox) answered(now time.Duration, m *message) {
	q := m.to.queue
	q.fitness.decided(now, m)
	if m.begun {
		q.path.Decided(now, m.begunAt)
	}
	q.sweeps, q.sweepAt = 0, min(q.sweepAt, now+leastSweep)
	if m.asking != notAsking {
		q.sweepOn(now, m.chain, 2)
	}
}

// askApart sends a copy of the first cancels as a signal, if the path is so slow that they would wait long among bodies.
// It is no flight of the path's, since it overtakes those. It returns when it may next be needed.
func (q *queue) askApart(now time.Duration) (next time.Duration) {
	if len(q.asks)+q.cancelled.letters == 0 || q.path.TimedOut() && !q.path.Held(now) || q.path.Limit().Load == 0 && !q.path.Patient(now) {
		return wire.Never
	}
	gap := min(q.path.Timeout(), longestApartGap)
	if now < q.askedAt+gap {
		return q.askedAt + gap
	}
	var request letter.Request
	var datagram []byte
	var first []*message // those that have left as bodies may be waiting behind the pieces of their own letters
	for m, n := q.cancelled.first, 0; m != nil && n < sweepSize && q.path.Held(now); m, n = m.after, n+1 {
		if m.asking == askSent {
			first = append(first, m)
		}
	}
	for _, m := range append(first, q.asks[:min(len(q.asks), sweepSize-len(first))]...) {
		if m.final != nil || !m.cancelled() || !q.o.history.mayName(m) || !q.o.log.Reached(maillog.Durable, m.number) {
			continue
		}
		if datagram == nil {
			q.o.Serial = (q.o.Serial + 1) % letter.Serials
			request = q.request(part{m, -1})
			datagram = request.AppendHead(nil)
		}
		item := q.o.item(now, part{m, -1})
		if longer := request.AppendItem(datagram, &item); m.asksIn() == request.Era && len(longer) <= post.MaxPayload {
			datagram = longer
		}
	}
	if datagram == nil {
		return wire.Never
	}
	q.askedAt = now
	q.o.Office.SendWith(now, q.to.name, post.Signal, datagram, post.Hints{})
	return now + gap
}

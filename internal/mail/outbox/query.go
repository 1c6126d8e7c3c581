package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A Query asks a name for a bar: see [letter.Item.Bar]. With no offer, it only asks for an answer.
// It waits in the name's queue as a cancel does, and has no record.
type Query struct {
	To     identity.Name
	Number mark.Mark   // of one of the Author's records
	Offer  *mail.Offer // of the letter to bar, or nil
	Owed
	Accepted time.Duration // on the log's clock
	// Heard is told whether the name has given the bar. If not, it has or may have had the letter.
	// The query is repeated until it is withdrawn.
	Heard func(now time.Duration, barred bool)

	message  *message
	answered bool
	verdict  letter.Verdict // of the last report
}

// Ask begins to send a query.
func (d Door) Ask(now time.Duration, query *Query) {
	m := &message{number: query.Number, to: d.o.destination(query.To), unsettled: &unsettled{accepted: query.Accepted}}
	if query.Offer != nil {
		m.tag, m.fingerprint = d.Tag(query.Offer), d.o.fingerprintOf(query.Offer)
		m.bar = m.tag.Keyed()
	}
	q := d.o.queue(m.to)
	query.message, q.queries = m, append(q.queries, query)
	d.o.askAside(now, m)
}

// askAside queues a message that has no record.
func (o *Outbox) askAside(now time.Duration, m *message) {
	q := o.queue(m.to)
	q.brief = q.brief || q.usedAt == 0
	q.cancelled.push(m)
	o.ask(now, m)
}

func (o *Outbox) stopAsking(m *message) {
	o.queues.Hasten(m.to.queue, 0)
	m.chain.remove(m)
	m.final = &event{}
}

// Withdraw ends a query.
func (d Door) Withdraw(query *Query) {
	d.o.stopAsking(query.message)
	q := query.message.to.queue
	q.queries = slices.DeleteFunc(q.queries, func(other *Query) bool { return other == query })
}

// hearQuery takes a report that is on no letter.
func (q *queue) hearQuery(now time.Duration, report letter.Report, a *letter.Answer) {
	i := slices.IndexFunc(q.queries, func(query *Query) bool { return query.Number == report.Number })
	if i < 0 || q.to.era.Generation() > a.Era.Generation() || q.o.doubts.mayBeOutdated(now, q.queries[i].message, a) {
		return
	}
	query := q.queries[i]
	if query.answered, query.verdict = true, report.Verdict; !query.message.bar {
		query.Heard(now, false)
		return
	}
	if query.message.mayHaveArrivedBefore(report) {
		report.Verdict = letter.Unknown
	}
	switch query.verdict = report.Verdict; report.Verdict {
	case letter.OtherEra:
		q.o.ask(now, query.message)
	case letter.Missing, letter.Forgotten, letter.Stopped: // a sweep asks again
	default:
		query.Heard(now, report.Verdict == letter.Refused && (!q.o.doubts.mayHaveGone(query.Owed) || a.Era == query.Era))
	}
}

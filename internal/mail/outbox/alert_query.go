package outbox

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// An alert that may repeat a lost one cannot say by itself that its unsent names never had it. A cancelled letter would
// settle that, but its refusal would also hold for every later list with the key. So once the alert has ended, each such
// name is only queried, and neither end writes that down. A name that knows nothing of the key expires with no letter.

// A lost letter may be on its way still, and only a refusal stops that.
const (
	// So for this long after a catch-up in doubt, names get cancelled letters.
	lostLettersLinger = 10 * time.Minute
	// Any other has lost letters that left only if no friend could write. Queries wait this long after the log opens.
	firstQueryAfter = 20 * time.Second
)

// mayQuery reports whether the log has every letter of an alert, and can lack only those of an earlier one.
func (o *Outbox) mayQuery(now time.Duration, a *alert) bool {
	doubted := o.log.Era() > mark.FirstTerm(o.Self.Generation)
	return a.again && a.number.Term == o.log.Term() && (!doubted || o.Clocks.EraAge(now) >= lostLettersLinger)
}

// advanceQueries is for an alert that has ended with unsent names. It returns when it must next be called.
func (o *Outbox) advanceQueries(now time.Duration, a *alert) (next time.Duration) {
	if a.byQuery = a.byQuery || o.mayQuery(now, a); !a.byQuery {
		return wire.Never
	}
	o.askItself(now, a)
	if now < o.alerts.queryFrom {
		return o.alerts.queryFrom
	}
	if !a.queried {
		o.queryUnsent(now, a)
	}
	return wire.Never
}

// queryUnsent gives each unsent name a message that is in its queue and nowhere else. Its number is the alert's end.
func (o *Outbox) queryUnsent(now time.Duration, a *alert) {
	a.queried = true
	for _, r := range a.recipients {
		if r.unsent() && r.name != o.name {
			r.query = &message{number: a.ended, tag: o.tagger.Tag(a.offer(r.name)), to: o.destination(r.name), unsettled: &unsettled{accepted: a.accepted}}
			o.queue(r.query.to).cancelled.push(r.query)
			o.ask(now, r.query)
		}
	}
}

func (r *recipient) endQuery() {
	if m := r.query; m != nil {
		m.chain.remove(m)
		m.final, r.query = &event{}, nil
	}
}

// hearQuery takes a report that is on no letter.
func (o *Outbox) hearQuery(now time.Duration, from identity.Name, report letter.Report, a *letter.Answer) {
	owed := o.alerts.owed[from]
	i := slices.IndexFunc(owed, func(r *recipient) bool { return r.query != nil && r.query.number == report.Number })
	if i < 0 || owed[i].query.asksIn().Generation() > a.Era.Generation() {
		return
	}
	mayHold := a.Full || !a.Blank.None() // a lost letter in its memory, which it has yet to take
	switch r := owed[i]; {
	case report.Verdict == letter.OtherEra:
		o.ask(now, r.query)
	case (report.Verdict == letter.Missing || report.Verdict == letter.Forgotten) && !mayHold:
		r.endQuery()
		r.of.lacking = append(r.of.lacking, r)
	default:
		o.askByLetter(now, r)
	}
}

// askByLetter is for a name that a query does not settle. If the letter cannot be written now, it is queried again.
func (o *Outbox) askByLetter(now time.Duration, r *recipient) {
	if o.admitRecipient(now, r) == nil {
		_ = o.sendAlertsTo(now, r.name, false, r)
	}
}

// askItself is for the node's own name, which has no queue.
func (o *Outbox) askItself(now time.Duration, a *alert) {
	owed := o.alerts.owed[o.name]
	if i := slices.IndexFunc(owed, func(r *recipient) bool { return r.of == a }); i >= 0 {
		o.askByLetter(now, owed[i])
	}
}

// expireLacking is closeAlert for the names that have answered. It writes a note only once the last can be shown.
func (o *Outbox) expireLacking(now time.Duration, a *alert) {
	if !a.closed.None() && !o.log.Reached(maillog.Confirmed, a.closed) {
		return
	}
	for _, r := range a.recipients {
		r.shown = r.verdict != 0
	}
	var places []byte
	for _, r := range a.lacking {
		if r.unsent() {
			r.verdict, places = letter.Refused, binary.AppendUvarint(places, uint64(r.index))
			o.alerts.paid(r)
		}
	}
	if a.lacking = nil; places != nil {
		a.closed = o.noteAlert(now, a, kindAlertExpired, places).Mark
	}
}

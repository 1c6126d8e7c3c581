package outbox

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// After a catch-up, an alert cannot say by itself that its unsent names never had it. A cancelled letter would settle that,
// but its refusal would also hold for every later list with the key. So once the alert has ended, each such name is asked
// for a bar, and then expires with no letter. A name on 891f273 hears only a query, and says that it has no verdict.

// advanceQueries is for an alert that has ended with unsent names.
func (o *Outbox) advanceQueries(now time.Duration, a *alert) {
	if o.knowsUnsent(a) {
		return
	}
	if a.lastEnd = mark.Max(a.lastEnd, a.ended); a.lastEnd.Term < o.log.Term() { // a lost branch may have had higher numbers
		a.lastEnd = o.noteAlert(now, a, kindAlertEnded, nil).Mark
	}
	if o.askItself(now, a); !a.queried {
		o.queryUnsent(now, a)
	}
}

// mayBeBarred reports whether an alert with their key has ended between a letter and its twin, which alone can then arrive.
func (o *Outbox) mayBeBarred(m, twin *message) bool {
	for _, a := range o.alerts.byMark {
		if m.final == nil && twin.final == nil && twin.shared == a.bodyID() && m.number.Term < mark.Max(a.lastEnd, a.ended).Term && a.ended.Less(twin.number) {
			return true
		}
	}
	return false
}

// queryUnsent gives each unsent name a message that is in its queue and nowhere else. Its number is the alert's end.
func (o *Outbox) queryUnsent(now time.Duration, a *alert) {
	a.queried = true
	for _, r := range a.recipients {
		if r.unsent() && r.name != o.name {
			r.query = &message{bar: true, number: a.lastEnd, tag: o.tagger.Tag(a.offer(r.name)), to: o.destination(r.name), unsettled: &unsettled{accepted: a.accepted}}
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
	switch r := owed[i]; {
	case report.Verdict == letter.OtherEra:
		o.ask(now, r.query)
	case report.Verdict == letter.Missing, report.Verdict == letter.Forgotten, report.Verdict == letter.Stopped: // a sweep asks again
	case report.Verdict == letter.Refused && (r.of.number.Term >= o.log.Era() || a.Era == max(r.era, mark.FirstTerm(r.keys))):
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

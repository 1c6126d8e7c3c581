package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// Alert returns an alert with its recipients.
func (o *Outbox) Alert(now time.Duration, id string) (mail.AlertState, error) {
	a := o.alerts.find(id)
	if a == nil && o.alerts.draftOf(id) >= 0 {
		return mail.AlertState{}, errDrafting
	}
	if a == nil {
		return mail.AlertState{}, o.missingAlert()
	}
	a.followedUntil, a.wasRead = now+followedFor, true
	return o.alertState(now, a, true)
}

// Alerts returns those that are remembered, without their recipients, oldest first.
func (o *Outbox) Alerts(now time.Duration) (list []mail.AlertState, _ error) {
	for _, a := range o.alerts.list {
		if o.log.Fresh(a.number) && !o.log.Reached(maillog.Confirmed, a.number) { // its call has not been answered
			break
		}
		state, err := o.alertState(now, a, false)
		if err != nil {
			return nil, err
		}
		list = append(list, state)
	}
	return list, nil
}

// noted reports whether an alert has a note, and that is on disk.
func (o *Outbox) noted(note mark.Mark) bool {
	return !note.None() && o.log.Reached(maillog.Durable, note)
}

// lost begins the counts with the names that a log in doubt no longer has.
func (a *alert) lost() map[mail.State]int {
	return map[mail.State]int{mail.Failed: a.size - len(a.recipients)}
}

func (o *Outbox) alertState(now time.Duration, a *alert, whole bool) (mail.AlertState, error) {
	state := mail.AlertState{Alert: a.Alert, Left: a.due - o.log.Clock(now), Cancelled: o.noted(a.cancelled), Counts: a.lost()}
	for _, r := range a.recipients {
		outcome, err := o.recipientState(now, r)
		if err != nil {
			return mail.AlertState{}, err
		}
		if state.Counts[outcome.State]++; !whole {
			continue
		}
		if outcome.ID == "" && r.tag.Keyed() {
			outcome.ID = letter.ID(o.name, none, r.tag)
		}
		recipient := mail.Recipient{Outcome: outcome}
		if outcome.State == mail.Unsent {
			recipient.Refusal = r.refusal
		}
		state.Recipients = append(state.Recipients, recipient)
	}
	return state, nil
}

// recipientState gives no id for a letter that has only left its memory.
func (o *Outbox) recipientState(now time.Duration, r *recipient) (outcome mail.Outcome, err error) {
	a, m := r.of, r.letter
	if m != nil && m.final != nil && o.log.Reached(maillog.Confirmed, m.final.Key) {
		r.tag, r.verdict = r.memory()
		r.letter, m = nil, nil
	}
	outcome = mail.Outcome{To: r.name, State: mail.Unsent}
	switch {
	case m == nil && r.verdict != 0 && (r.tag.Keyed() || r.shown || o.log.Reached(maillog.Confirmed, a.closed)):
		outcome.State, outcome.Reason = stateOf(r.verdict)
		return outcome, nil
	case m == nil && r.verdict != 0 && !o.log.Fresh(a.closed):
		return outcome, maillog.ErrUnsure
	case m != nil && o.log.Reached(maillog.Durable, m.number):
		// The alert's end has not touched a letter that had its outcome by then. But none is pending past the deadline.
		untouched := m.final != nil && o.log.Clock(now) < a.due && (a.ended.None() || m.final.Key.Less(o.log.Key(a.ended)))
		if outcome, err = o.state(now, m); err != nil || outcome.State != mail.Pending || untouched {
			return outcome, err
		}
	}
	switch {
	case o.noted(a.ended):
		outcome.State, outcome.Reason = mail.Failed, mail.Unconfirmed
	case o.late(now, a.due):
		return outcome, errLapseUnstored
	}
	return outcome, nil
}

// memory is what is left of a letter once it has an outcome.
func (r *recipient) memory() (letter.Tag, letter.Verdict) {
	if m := r.letter; m != nil && m.final != nil {
		return m.tag, m.verdict
	}
	return r.tag, r.verdict
}

// written is the state that a recipient has once all the records so far are Confirmed.
func (r *recipient) written() mail.State {
	switch _, verdict := r.memory(); {
	case verdict == letter.Taken:
		return mail.Delivered
	case verdict != 0, !r.of.ended.None(), r.letter != nil && !r.letter.pending():
		return mail.Failed
	case r.letter != nil:
		return mail.Pending
	}
	return mail.Unsent
}

package alerts

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/outbox"
)

// Alert returns an alert with its recipients.
func (s *Sender) Alert(now time.Duration, id string) (mail.AlertState, error) {
	a := s.find(id)
	if a == nil && s.draftOf(id) >= 0 {
		return mail.AlertState{}, errDrafting
	}
	if a == nil {
		return mail.AlertState{}, s.missingAlert()
	}
	a.followedUntil, a.wasRead = now+followedFor, true
	return s.alertState(now, a, true)
}

// Alerts returns those that are remembered, without their recipients, oldest first.
func (s *Sender) Alerts(now time.Duration) (list []mail.AlertState, _ error) {
	for _, a := range s.list {
		if s.log.Fresh(a.number) && !s.log.Reached(maillog.Confirmed, a.number) { // its call has not been answered
			break
		}
		state, err := s.alertState(now, a, false)
		if err != nil {
			return nil, err
		}
		list = append(list, state)
	}
	return list, nil
}

// noted reports whether an alert has a note, and that is on disk.
func (s *Sender) noted(note mark.Mark) bool {
	return !note.None() && s.log.Reached(maillog.Durable, note)
}

// lost begins the counts with the names that a log in doubt no longer has.
func (a *alert) lost() map[mail.State]int {
	return map[mail.State]int{mail.Failed: a.size - len(a.recipients)}
}

func (s *Sender) alertState(now time.Duration, a *alert, whole bool) (mail.AlertState, error) {
	state := mail.AlertState{Alert: a.Alert, Left: a.due - s.log.Clock(now), Cancelled: s.noted(a.cancelled), Counts: a.lost()}
	for _, r := range a.recipients {
		outcome, err := s.recipientState(now, r)
		if err != nil {
			return mail.AlertState{}, err
		}
		if state.Counts[outcome.State]++; !whole {
			continue
		}
		if outcome.ID == "" && r.tag.Keyed() {
			outcome.ID = letter.ID(s.name, none, r.tag)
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
func (s *Sender) recipientState(now time.Duration, r *recipient) (outcome mail.Outcome, err error) {
	a, m := r.of, r.letter
	verdict, settledAt := m.Outcome()
	if verdict != 0 && s.log.Reached(maillog.Confirmed, settledAt) {
		r.tag, r.verdict = r.memory()
		r.letter, m = nil, nil
	}
	outcome = mail.Outcome{To: r.name, State: mail.Unsent}
	switch {
	case m == nil && r.verdict != 0 && (r.tag.Keyed() || r.shown || s.log.Reached(maillog.Confirmed, a.closed)):
		outcome.State, outcome.Reason = outbox.StateOf(r.verdict)
		return outcome, nil
	case m == nil && r.verdict != 0 && !s.log.Fresh(a.closed):
		return outcome, maillog.ErrUnsure
	case m != nil && s.log.Reached(maillog.Durable, m.Number()):
		// The alert's end has not touched a letter that had its outcome by then. But none is pending past the deadline.
		untouched := verdict != 0 && s.log.Clock(now) < a.due && (a.ended.None() || settledAt.Less(s.log.Key(a.ended)))
		if outcome, err = s.door.State(now, m); err != nil || outcome.State != mail.Pending || untouched {
			return outcome, err
		}
	}
	if !s.noted(a.ended) {
		return outcome, s.door.Overdue(now, a.due)
	}
	outcome.State, outcome.Reason = mail.Failed, mail.Unconfirmed
	return outcome, nil
}

// memory is what is left of a letter once it has an outcome.
func (r *recipient) memory() (letter.Tag, letter.Verdict) {
	if verdict, _ := r.letter.Outcome(); verdict != 0 {
		return r.letter.Tag(), verdict
	}
	return r.tag, r.verdict
}

// written is the state that a recipient has once all the records so far are Confirmed.
func (r *recipient) written() mail.State {
	switch _, verdict := r.memory(); {
	case verdict == letter.Taken:
		return mail.Delivered
	case verdict != 0, !r.of.ended.None(), r.letter != nil && !r.letter.Pending():
		return mail.Failed
	case r.letter != nil:
		return mail.Pending
	}
	return mail.Unsent
}

// missingAlert says why an alert has no record. Its id does not tell its age, so any catch-up may have lost it.
func (s *Sender) missingAlert() error {
	if !s.log.Heard() || s.log.Term() > 0 {
		return mail.ErrAlertMayBeLost
	}
	return mail.ErrNoSuchAlert
}

func settled(m *outbox.Letter) bool {
	verdict, _ := m.Outcome()
	return verdict != 0
}

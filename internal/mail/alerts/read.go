package alerts

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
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
		return mail.AlertState{}, s.missingAlert(now)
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

// Questions returns the remembered alerts that ask one, oldest first.
func (s *Sender) Questions() (list mail.Questions) {
	for _, a := range s.list {
		if len(a.Ask) > 0 {
			question := a.Alert
			question.Begun = a.number.Entry()
			list = append(list, question)
		}
	}
	return list
}

// MayLackAlerts reports whether one that was lost with a disk may yet come back.
func (s *Sender) MayLackAlerts() bool { return s.log.Import.CaughtUp() && s.door.MayLackKeys() }

// LacksLetter reports whether an id has the form that an alert's letter has, and the outbox does not know it.
func (s *Sender) LacksLetter(id string) bool {
	_, tag, own := letter.ParseID(s.name, id)
	return own && tag.Keyed() && s.door.Find(tag.Key()) == nil
}

// IsToSelf reports whether an id is that of an alert's letter to the node itself.
func (s *Sender) IsToSelf(id string) bool {
	_, tag, own := letter.ParseID(s.name, id)
	return own && tag.Keyed() && !s.Since(s.name, tag.Key()).None()
}

// noted reports whether an alert's end or cancel can be shown. Before its deadline, a lost disk must not undo that.
func (s *Sender) noted(now time.Duration, a *alert, note mark.Mark) bool {
	return !note.None() && (s.log.Reached(maillog.Confirmed, note) || s.log.Reached(maillog.Durable, note) && (note != a.cancelled || a.due <= s.log.Clock(now)))
}

// lost begins the counts with the names that a log in doubt no longer has.
func (a *alert) lost() map[mail.State]int {
	return map[mail.State]int{mail.Failed: a.size - len(a.byID)}
}

func (s *Sender) alertState(now time.Duration, a *alert, whole bool) (mail.AlertState, error) {
	if !a.cancelled.None() && !s.log.Fresh(a.cancelled) && !s.noted(now, a, a.cancelled) { // an earlier boot may have shown it
		return mail.AlertState{}, maillog.ErrUnsure
	}
	state := mail.AlertState{Alert: a.Alert, Left: a.due - s.log.Clock(now), Cancelled: s.noted(now, a, a.cancelled), Counts: a.lost(), Lost: a.size - len(a.byID)}
	state.Inherited = !s.log.Fresh(a.number) && a.number.Term == s.log.Term()
	if len(a.Ask) > 0 {
		questions := s.Questions()
		state.RollCall, state.Corrects = questions.First(&a.Alert).ID, questions.Corrects(&a.Alert)
	}
	view := view{sender: s.name}
	for r := range a.recipients {
		outcome, err := s.recipientState(now, r)
		if err != nil {
			return mail.AlertState{}, err
		}
		if state.Counts[outcome.State]++; whole {
			view.add(r, outcome)
		}
	}
	if whole {
		state.Recipients = view.recipients
	}
	return state, nil
}

// A view is the states of an alert's names at one moment, in a byte each. It reads only what never changes, so any
// goroutine can go through it.
type view struct {
	sender identity.Name
	parts  []part
	looks  []look  // each that occurs
	names  []uint8 // their looks
}

type look struct {
	mail.Recipient // without its name and id
	hasID          bool
}

func (v *view) add(r recipient, outcome mail.Outcome) {
	l := look{hasID: outcome.ID != "" || r.is(tagged) && r.verdict != 0}
	switch l.State, l.Reason = outcome.State, outcome.Reason; {
	case l.State != mail.Unsent:
	case r.is(polled) && !r.is(listed):
		l.WaitingFor = mail.ForName
	case r.is(refused):
		l.Refusal = r.of.refusal
	case r.of.slots[r.index].query != nil:
		l.WaitingFor = mail.ForAnswer
	}
	if !slices.Contains(v.looks, l) {
		v.looks = append(v.looks, l)
	}
	if v.names = append(v.names, uint8(slices.Index(v.looks, l))); r.index%namesInPart == 0 {
		v.parts = append(v.parts, *r.part())
	}
}

func (v *view) recipients(yield func(mail.Recipient) bool) {
	names := v.names
	for _, p := range v.parts {
		for i := range p.entries {
			l := v.looks[names[i]]
			if l.To = p.name(i); l.hasID {
				l.ID = letter.ID(v.sender, none, p.tags[i])
			}
			if !yield(l.Recipient) {
				return
			}
		}
		names = names[len(p.entries):]
	}
}

// recipientState gives no id for a letter that has only left its memory.
func (s *Sender) recipientState(now time.Duration, r recipient) (outcome mail.Outcome, err error) {
	a, m := r.of, s.letterOf(r)
	verdict, settledAt := m.Outcome()
	outcome = mail.Outcome{To: r.name(), State: mail.Unsent}
	switch {
	case m == nil && r.verdict != 0 && (r.is(tagged|shown) || s.log.Reached(maillog.Kept, a.closed)):
		outcome.State, outcome.Reason = outbox.StateOf(r.verdict)
		return outcome, nil
	case m == nil && r.verdict != 0 && !s.log.Fresh(a.closed):
		return outcome, maillog.ErrUnsure
	case m != nil && s.log.Reached(maillog.Durable, m.Number()):
		// The alert's end has not touched a letter that had its outcome by then. But none is pending past the deadline.
		untouched := verdict != 0 && s.log.Clock(now) < a.due && (a.ended.None() || settledAt.Less(s.log.Key(a.ended)))
		if outcome, err = s.door.State(now, m); err != nil || outcome.State != mail.Pending || untouched || s.cancelling(now, a, m) {
			return outcome, err
		}
	}
	if !s.noted(now, a, a.ended) {
		return outcome, s.door.Overdue(now, a.due)
	}
	outcome.State, outcome.Reason = mail.Failed, mail.Unconfirmed
	return outcome, nil
}

// cancelling reports whether a letter ends with an alert's cancel in this boot, so that its own state will soon say so.
// One that another alert has kept going has been shown as failed in this one already.
func (s *Sender) cancelling(now time.Duration, a *alert, m *outbox.Letter) bool {
	outlasts := func(r recipient) bool {
		return r.of.Key == a.Key && (r.of.ended.None() || s.log.Key(a.ended).Less(s.log.Key(r.of.ended)))
	}
	return !a.ended.None() && s.log.Fresh(a.ended) && s.log.Clock(now) < a.due && !m.Pending() && !slices.ContainsFunc(s.named(m.To()), outlasts)
}

// written is the state that a recipient has once all the records so far are Confirmed.
func (s *Sender) written(r recipient) mail.State {
	switch verdict := s.verdictOf(r.part(), r.index%namesInPart); {
	case verdict == letter.Taken:
		return mail.Delivered
	case verdict != 0, !r.of.ended.None(), r.hasLetter() && !s.letterOf(r).Pending():
		return mail.Failed
	case r.hasLetter():
		return mail.Pending
	}
	return mail.Unsent
}

// missingAlert says why an alert has no record. Its id does not tell its age, so any catch-up may have lost it.
func (s *Sender) missingAlert(now time.Duration) error {
	if closed := s.log.Unfinished(now); closed != nil {
		return closed
	}
	if !s.log.Friends.Heard() || s.log.Term() > 0 {
		return mail.ErrAlertMayBeLost
	}
	return mail.ErrNoSuchAlert
}

func settled(m *outbox.Letter) bool {
	verdict, _ := m.Outcome()
	return verdict != 0
}

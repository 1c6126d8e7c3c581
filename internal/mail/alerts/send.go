package alerts

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// Alerts write letters for this many bytes of mail, and then wait for their copies. So other mail never waits behind more.
	alertStep = 16 << 10
	alertRest = time.Second
	// An alert to no more names than this is like as many single offers. Their look-ups go ahead of all earlier ones.
	asSingleOffers = 16
)

// refusals is how many of its names in a row are refused before an alert rests. So it tries each within 15 rests.
func (a *alert) refusals() int { return min(a.unsent, max(16, a.unsent/15+1)) }

// hurried reports whether an alert's letters may use the allowance and the room of urgent mail. Cancelled ones may not.
func (a *alert) hurried() bool { return a.Urgent && a.ended.None() }

// paceAlerts writes the letters that may be written now. Alerts take turns, and each goes round its list, so that neither
// a long list nor a name that is refused holds up another.
func (s *Sender) paceAlerts(now time.Duration) (next time.Duration) {
	if len(s.owed) == 0 || !s.log.Reached(maillog.Confirmed, s.lastLetter) {
		return wire.Never
	}
	for written := 0; written < alertStep; {
		a, at := s.nextAlert(now)
		if a == nil {
			return at
		}
		for !a.recipients[a.next].unsent() {
			a.next = (a.next + 1) % len(a.recipients)
		}
		r := a.recipients[a.next]
		err := s.admitRecipient(now, r)
		if err == nil && a.hurried() {
			if wait := s.urgent.Take(now, letter.Count(len(a.Body)), outbox.UrgentBurst, outbox.UrgentGap); wait > 0 {
				s.urgentAt, r.refusal = now+wait, errAlertPace
				continue
			}
		}
		if err == nil {
			err = s.sendAlertsTo(now, r.name, a.hurried(), r)
		}
		s.turns++
		a.turn, a.next, r.refusal = s.turns, (a.next+1)%len(a.recipients), err
		if a.refused++; err == nil {
			a.refused, written = 0, written+len(a.Body)+len(r.name)+maillog.RecordOverhead
		} else if a.refused >= a.refusals() {
			if a.refused, a.retryAt = 0, now+alertRest; err == outbox.ErrFull {
				s.lookAhead(now, a)
			}
		}
	}
	return now + alertRest // or sooner, when the copies are made
}

var (
	errAlertPace   = &mail.Busy{Cause: "alerts have used up their allowance of urgent mail", RetryAfter: time.Second}
	errAlertShared = &mail.Busy{Cause: "another alert with this key is still going to that name", RetryAfter: alertRest}
)

// nextAlert returns the one whose turn it is, or else when there may be one.
func (s *Sender) nextAlert(now time.Duration) (first *alert, at time.Duration) {
	at = wire.Never
	for _, a := range s.list {
		if a.unsent == 0 || !a.ended.None() {
			continue
		}
		ready := a.retryAt
		// Until a friend has had its chance to answer, the disk may be an old one that lacks the cancel.
		if !s.log.Fresh(a.number) && !s.log.Heard() && !s.log.Unanswered(now) {
			ready = now + alertRest
		}
		if a.hurried() {
			ready = max(ready, s.urgentAt)
		}
		if ready > now {
			at = min(at, ready)
		} else if first == nil || a.turn < first.turn {
			first = a
		}
	}
	return first, at
}

// admitRecipient holds an alert to the limits on offers, and leaves some of the outbox to other mail.
func (s *Sender) admitRecipient(now time.Duration, r *recipient) error {
	a, offer := r.of, r.of.offer(r.name)
	switch {
	case !a.ended.None() && s.wanted(r) > 0:
		return errAlertShared
	case !a.ended.None():
		return nil
	case !s.hasPlaceFor(now, r):
		return outbox.ErrFull
	}
	return s.door.Admit(now, offer)
}

// hasPlaceFor keeps the last of the alerts' places for names that are found, as letters to the others may stay for days.
func (s *Sender) hasPlaceFor(now time.Duration, r *recipient) bool {
	sixteenths := 12
	if r.of.Urgent {
		sixteenths = 14
	}
	if s.door.Sixteenths() < sixteenths {
		return true
	}
	_, found := s.office.Locate(now, r.name)
	return (found || r.name == s.name) && s.door.Sixteenths() < 15
}

// lookAhead has the names looked up that an alert will try after its rest.
func (s *Sender) lookAhead(now time.Duration, a *alert) {
	for i, names := 0, 0; i < len(a.recipients) && names < a.refusals(); i++ {
		if r := a.recipients[(a.next+i)%len(a.recipients)]; r.unsent() {
			s.office.Locate(now, r.name)
			names++
		}
	}
}

// wanted returns the latest deadline of the alerts that have not ended and would share a recipient's letter, or 0.
func (s *Sender) wanted(r *recipient) (due time.Duration) {
	for _, other := range s.owed[r.name] {
		if other.of.Key == r.of.Key && other.of.ended.None() {
			due = max(due, other.of.due)
		}
	}
	return due
}

// sendAlertsTo writes the letters that alerts owe a name, up to that of the last recipient if there is one. They do not wait
// for the pace, since the letter that is to follow them is held to that. A long ordinary alert is not held to the allowance
// of urgent mail, so the letters before its own travel as that does.
func (s *Sender) sendAlertsTo(now time.Duration, name identity.Name, urgent bool, last *recipient) error {
	unhurried := last != nil && !last.of.hurried() && last.of.size > asSingleOffers
	for _, r := range slices.Clone(s.owed[name]) {
		if r.unsent() && (r.of.ended.None() || r == last) {
			offer := r.of.offer(name)
			offer.Urgent = urgent || r.of.hurried()
			if name != s.name { // only the inbox takes a copy of the body
				offer.Body = nil
			}
			if err := s.door.RoomFor(offer); err != nil {
				return err
			}
			s.writeLetter(now, r, unhurried)
		}
		if r == last {
			break
		}
	}
	return nil
}

// writeLetter writes one that is cancelled at once if its alert has ended, and only asked about if a later one has passed it.
// Its destination then says whether a lost one did.
func (s *Sender) writeLetter(now time.Duration, r *recipient, unhurried bool) {
	a, offer := r.of, r.of.offer(r.name)
	tag, cancelled := s.door.Tag(offer), r.overtaken && r.name == s.name || !a.ended.None()
	m := s.door.Find(tag.Key())
	if m == nil && cancelled && r.name == s.name { // the log that would know is the one that may have lost it
		r.tag, r.verdict = tag, letter.Unknown
		s.paid(r)
		return
	}
	if m == nil {
		offer.Deadline = max(a.due, s.wanted(r)) - a.accepted
		m = s.door.Write(now, *offer, outbox.Terms{Body: a.body, Accepted: a.accepted, Unhurried: unhurried, Cancelled: cancelled, Overtaken: r.overtaken})
		s.lastLetter = m.Number()
	}
	if !cancelled && a.size <= asSingleOffers {
		s.door.Prompt(m)
	}
	for _, other := range slices.Clone(s.owed[r.name]) {
		if other.of.Key == a.Key {
			other.letter = m
			s.paid(other)
		}
	}
}

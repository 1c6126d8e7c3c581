package alerts

import (
	"slices"
	"strings"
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

	// An alert rests once this many names in a row are refused, and it has passed this part of its list. Of those names
	// it has some looked up, if their ways may be clear.
	alertRest      = time.Second
	refusalsInARow = 16
	restsInARound  = 15
	lookUpsInARest = 128
)

// hurried reports whether an alert's letters may use the allowance and the room of urgent mail. Cancelled ones may not.
func (a *alert) hurried() bool { return a.Urgent && a.ended.None() }

// pace writes the letters and begins the queries that it may now. Alerts take turns, and each goes round its list, so that
// neither a long list nor a name that is refused holds up another.
func (s *Sender) pace(now time.Duration) (next time.Duration) {
	if !s.log.Reached(maillog.Confirmed, s.lastLetter) {
		return wire.Never
	}
	for written := 0; written < alertStep; {
		a, at := s.nextAlert(now)
		if a == nil {
			return at
		}
		r, asks, ok := s.nextName(a)
		if !ok {
			continue
		}
		before := s.lastLetter
		err := s.serve(now, r, asks)
		s.turns++
		if a.turn = s.turns; s.lastLetter != before {
			written += len(a.Body) + len(r.name()) + maillog.RecordOverhead
		}
		a.noteRefusal(now, r, err)
	}
	return now + alertRest // or sooner, when the copies are made
}

func (a *alert) noteRefusal(now time.Duration, r recipient, err error) {
	if r.set(refused, err != nil); err == nil {
		a.refusals, a.passed = 0, 0
		return
	}
	if a.refusal, a.refusals = err, a.refusals+1; a.refusals >= min(a.unsent, refusalsInARow) && a.passed > a.size/restsInARound {
		a.refusals, a.passed, a.retryAt = 0, 0, now+alertRest
	}
}

// nextAlert returns the one whose turn it is, or else when there may be one.
func (s *Sender) nextAlert(now time.Duration) (first *alert, at time.Duration) {
	at = wire.Never
	for _, a := range s.list {
		a.sparing = a.sparing || a.unsent > 0 && a.ended.None() && s.door.Filled() >= mostlyFull
		if a.unsent == 0 || !a.ended.None() && s.knowsUnsent(a) || len(a.answered) == 0 && !s.writesUnasked(a) && (a.idle || !s.hasSlot(a)) {
			continue
		}
		ready := a.retryAt
		if !s.mayGoOn(now, a) {
			ready = now + alertRest
		}
		if ready > now {
			at = min(at, ready)
		} else if first == nil || a.turn < first.turn {
			first = a
		}
	}
	return first, at
}

// mayGoOn is false until a friend has had its chance to answer, as the disk may be an old one that lacks the cancel.
func (s *Sender) mayGoOn(now time.Duration, a *alert) bool {
	return s.log.Fresh(a.number) || s.log.Friends.Heard() || s.log.Friends.Unanswered(now)
}

// nextName returns the one whose turn it is, if there is one, and whether that is to be queried.
func (s *Sender) nextName(a *alert) (r recipient, asks, ok bool) {
	if len(a.answered) > 0 {
		r, a.answered = a.answered[0], a.answered[1:]
		return r, false, r.unsent()
	}
	asks = !s.writesUnasked(a)
	for range a.size {
		r, ok = a.at(a.next)
		if a.next, a.passed = (a.next+1)%a.size, min(a.passed+1, a.size); !ok || !r.unsent() || asks && !r.is(listed) && !a.short() {
			continue
		}
		if _, queried := a.slots[r.index]; !asks || !queried && !r.is(barred) && r.name() != s.name && !s.passedOn(r) {
			return r, asks, true
		}
	}
	a.idle = true
	return r, false, false
}

// serve queries a name, or writes its letter. Past the allowance of urgent mail, an urgent one travels as ordinary mail does.
func (s *Sender) serve(now time.Duration, r recipient, asks bool) error {
	a, allowance := r.of, s.urgent
	if s.freeSlot(r); !a.ended.None() {
		s.askForBar(now, r)
		return nil
	}
	offer := a.offer(r.name())
	offer.Urgent = a.Urgent && allowance.Take(now, letter.Count(len(a.Body)+a.Fields.Size()), outbox.UrgentBurst, outbox.UrgentGap) == 0
	if !offer.Urgent && s.door.Filled() >= nearlyFull && a.lettersInSlots() >= spareLetters {
		return outbox.ErrFull
	}
	if err := s.door.Admit(now, offer, !a.short()); err != nil {
		s.lookUpWay(now, r, offer)
		return err
	}
	if asks && !offer.Urgent {
		s.askIfUp(now, r)
		return nil
	}
	if err := s.writeTo(now, r.name(), a.Urgent, !offer.Urgent && (a.Urgent || !a.short()), a); err != nil {
		return err
	}
	if s.urgent = allowance; r.hasLetter() && !a.short() {
		s.takeSlot(now, r, nil)
	}
	return nil
}

// lookUpWay is for a name that may have been refused for what is only assumed of its way.
func (s *Sender) lookUpWay(now time.Duration, r recipient, offer *mail.Offer) {
	allowance := s.lookUps
	if (r.is(listed) || r.of.size <= fewNames) && allowance.Take(now, 1, lookUpsInARest, alertRest/lookUpsInARest) == 0 && s.door.LookUpWay(now, offer) {
		s.lookUps = allowance
	}
}

// wanted returns the latest deadline of the alerts that have not ended and would share a recipient's letter, or 0.
func (s *Sender) wanted(r recipient) (due time.Duration) {
	for _, other := range s.owed(r.name()) {
		if other.of.Key == r.of.Key && other.of.ended.None() {
			due = max(due, other.of.due)
		}
	}
	return due
}

// writeTo writes the letters that alerts owe a name, up to that of the last alert if there is one. They do not wait for
// the pace, since the letter that is to follow them is held to that. If that is not held to the allowance of urgent mail,
// they are unhurried.
func (s *Sender) writeTo(now time.Duration, name identity.Name, urgent, unhurried bool, last *alert) error {
	if s.owedBeforeLoss(now, name) {
		return errOldAlert
	}
	for _, r := range s.owed(name) {
		if r.unsent() && (r.of.ended.None() || r.of == last || s.passedOn(r)) {
			offer := r.of.offer(name)
			offer.Urgent = urgent || r.of.hurried()
			need := outbox.NeedOf(offer.Urgent)
			if name != s.name { // only the inbox takes a copy of the body
				offer.Body, need = nil, maillog.Owed
			}
			if err := s.door.RoomFor(offer, need, spareLetters); err != nil {
				return err
			}
			s.writeLetter(now, r, unhurried)
		}
		if r.of == last {
			break
		}
	}
	return nil
}

// writeLetter writes one that is cancelled at once if its alert has ended, and only asked about if a later one has passed it.
// Its destination then says whether a lost one did.
func (s *Sender) writeLetter(now time.Duration, r recipient, unhurried bool) {
	a, offer, own := r.of, r.of.offer(identity.Name(strings.Clone(string(r.name())))), r.name() == s.name
	tag, cancelled := s.door.Tag(offer), r.is(overtaken) && own || !a.ended.None() && !s.passedOn(r)
	offer.Urgent = offer.Urgent || slices.ContainsFunc(s.heirs(a), (*alert).hurried)
	m := s.door.Find(tag.Key())
	if m == nil && cancelled && own && s.waitedForPast(a) {
		r.set(barred, true)
		a.hasBars = true
		return
	}
	if m == nil && cancelled && own { // the log that would know is the one that may have lost it
		r.setTag(tag)
		r.verdict = letter.Unknown
		s.paid(r)
		return
	}
	if m == nil {
		offer.Deadline = max(a.due, s.wanted(r)) - a.accepted
		terms := outbox.Terms{Body: a.body, Accepted: a.accepted, Unhurried: unhurried, Cancelled: cancelled, Overtaken: r.is(overtaken), OneOfMany: a.size > fewNames}
		if m = s.door.Write(now, *offer, terms); !own { // that one comes first, and the others would all wait for its copies
			s.lastLetter = m.Number()
		}
	}
	if !cancelled && a.short() {
		s.door.Prompt(m)
	}
	for _, other := range s.owed(offer.To) {
		if other.of.Key == a.Key {
			s.give(other, m)
			s.paid(other)
		}
	}
}

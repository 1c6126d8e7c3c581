package alerts

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/wire"
)

// The methods of this file implement [outbox.Author], with Open and Advance.

// Deadline is the nearest of those that no letter may stand for yet.
func (s *Sender) Deadline() time.Duration {
	due := wire.Never
	for _, a := range s.list {
		if a.unsent > 0 && a.ended.None() {
			due = min(due, a.due)
		}
	}
	return due
}

// Shared describes the alerts with one key.
func (s *Sender) Shared(id outbox.BodyID) (shared outbox.Shared, found bool) {
	for _, a := range s.byMark {
		if a.size == 0 || a.body != id {
			continue
		}
		shared.FirstTry = shared.FirstTry || a.firstTry
		if shared.Body, shared.Trailer, found = a.Body, letter.TrailerOf(&a.Fields).WithKey(a.Offer("")), true; !a.ended.None() {
			shared.Bars = append(shared.Bars, a.ended, a.lastEnd)
		}
	}
	if i := slices.IndexFunc(s.list, func(a *alert) bool { return a.body == id }); i >= 0 && !s.list[i].imported {
		shared.Since, shared.Accepted = s.list[i].number, s.list[i].accepted
	}
	return shared, found
}

// Storing reports whether a list with that name is still being written.
func (s *Sender) Storing(to identity.Name) bool {
	return slices.ContainsFunc(s.drafts, func(d *draft) bool { return !d.list.lacks(to) })
}

// WriteOwed writes the letters that alerts owe a name.
func (s *Sender) WriteOwed(now time.Duration, to identity.Name, urgent bool) error {
	s.finishDraftsTo(now, to)
	return s.writeTo(now, to, urgent, false, nil)
}

// MayHaveLost reports whether a name that seems unsent may have had a letter with that key.
func (s *Sender) MayHaveLost(to identity.Name, key letter.Key) (outbox.Owed, bool) {
	for _, r := range s.owed(to) {
		if s.mayHaveLost(r, key) {
			return r.owed(), true
		}
	}
	return outbox.Owed{}, false
}

// Since is the number of the oldest alert that has that letter.
func (s *Sender) Since(to identity.Name, key letter.Key) mark.Mark {
	for _, r := range s.named(to) {
		if s.keyOf(r) == key {
			return r.of.number
		}
	}
	return mark.Mark{}
}

// Settled keeps a letter's verdict.
func (s *Sender) Settled(m *outbox.Letter) {
	for _, r := range s.named(m.To()) {
		if r.hasLetter() && r.tag() == m.Tag() {
			r.verdict, _ = m.Outcome()
			s.freeSlot(r)
		}
	}
}

// WriteLost writes any such letter now, as its alert would in its turn.
func (s *Sender) WriteLost(now time.Duration, key letter.Key) error {
	for _, a := range slices.Backward(s.list) {
		if a.unsent == 0 || s.knowsUnsent(a) {
			continue
		}
		for r := range a.recipients {
			if !s.mayHaveLost(r, key) {
				continue
			}
			// First for the alerts that have not ended, as one may share it.
			if err := s.writeTo(now, r.name(), a.Urgent, false, nil); err != nil {
				return err
			}
			return s.writeTo(now, r.name(), a.Urgent, false, a)
		}
	}
	return nil
}

func (r recipient) owed() outbox.Owed {
	return outbox.Owed{Since: r.of.number, Era: max(r.of.eras[r.index], mark.FirstTerm(r.keys))}
}

func (s *Sender) mayHaveLost(r recipient, key letter.Key) bool {
	return r.unsent() && r.hint == hintOf(key) && !s.knowsUnsent(r.of) && s.keyOf(r) == key
}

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
		if shared.Body, found = a.Body, true; !a.ended.None() {
			shared.Bars = append(shared.Bars, a.ended, a.lastEnd)
		}
	}
	if i := slices.IndexFunc(s.list, func(a *alert) bool { return a.body == id }); i >= 0 && !s.list[i].imported {
		shared.Since, shared.Accepted = s.list[i].number, s.list[i].accepted
	}
	return shared, found
}

// WriteOwed writes the letters that alerts owe a name.
func (s *Sender) WriteOwed(now time.Duration, to identity.Name, urgent bool) error {
	s.finishDraftsTo(now, to)
	return s.sendAlertsTo(now, to, urgent, nil)
}

// MayHaveLost reports whether a name that seemed unsent may have had a letter with that key.
func (s *Sender) MayHaveLost(key letter.Key) (outbox.Owed, bool) {
	if r := s.maybeSent[key]; r != nil {
		return r.owed(), true
	}
	return outbox.Owed{}, false
}

// WriteLost writes such a letter now, as its alert would in its turn.
func (s *Sender) WriteLost(now time.Duration, key letter.Key) error {
	r := s.maybeSent[key]
	for _, last := range [...]*recipient{nil, r} { // first for the alerts that have not ended, as one may share it
		if !r.unsent() {
			break
		}
		if err := s.sendAlertsTo(now, r.name, r.of.Urgent, last); err != nil {
			return err
		}
	}
	return nil
}

func (r *recipient) owed() outbox.Owed {
	return outbox.Owed{Since: r.of.number, Era: max(r.era, mark.FirstTerm(r.keys))}
}

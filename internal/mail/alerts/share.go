package alerts

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/outbox"
)

// Alerts with one key share the letter to a name that is on both lists.

// bodyID stands for a key, and so for its body.
func bodyID(key string) outbox.BodyID {
	sum := sha256.Sum256([]byte(key))
	return outbox.BodyID(binary.BigEndian.Uint64(sum[:]) | 1)
}

// prolong gives the letters that an alert has taken over its own deadline, if that is later. No record says so but the alert's.
// It can hurry the ordinary letters of a lost first try, which have turned up since an urgent alert with its key began.
func (s *Sender) prolong(now time.Duration, a *alert, hurry bool) {
	for _, r := range a.recipients {
		if r.letter.Pending() {
			s.door.Extend(now, r.letter, a.due, hurry)
		}
	}
}

var errNotUrgent = fmt.Errorf("%w, which is not urgent and still waits for some of these names: give this one a new key", mail.ErrKeyReused)

// sharing returns the recipients of an alert if it is another one with the same key.
func (a *alert) sharing(with *alert) []*recipient {
	if a == with || a.Key != with.Key {
		return nil
	}
	return a.recipients
}

// wantedBeside returns the letters of the other alerts with that key which have not ended.
func (s *Sender) wantedBeside(a *alert) map[*outbox.Letter]bool {
	wanted := map[*outbox.Letter]bool{}
	for _, other := range s.list {
		for _, r := range other.sharing(a) {
			wanted[r.letter] = wanted[r.letter] || other.ended.None()
		}
	}
	return wanted
}

// sharesOrdinary reports whether an alert would take over a letter that waits and is not urgent, which cannot be changed.
func (s *Sender) sharesOrdinary(request *mail.Alert) bool {
	waiting := map[identity.Name]bool{}
	for _, other := range s.list {
		for _, r := range other.sharing(&alert{Alert: *request}) {
			if m := r.letter; m.Pending() && !m.Urgent() || r.unsent() && !other.Urgent && other.ended.None() {
				waiting[r.name] = true
			}
		}
	}
	return slices.ContainsFunc(request.Names, func(name identity.Name) bool { return waiting[name] })
}

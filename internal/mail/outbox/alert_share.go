package outbox

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// Alerts with one key share the letter to a name that is on both lists.

// A bodyID stands for a key, and so for its body. It is never 0.
type bodyID uint64

func (a *alert) bodyID() bodyID {
	sum := sha256.Sum256([]byte(a.Key))
	return bodyID(binary.BigEndian.Uint64(sum[:]) | 1)
}

// shareBodies gives the letters that were replayed their alerts' bodies. A waiting letter whose alert was lost is lost
// with it. To cancel it instead would keep its name from getting the alert when that is started again. The loss is
// written down, or that alert would bring the letter back to life.
func (o *Outbox) shareBodies(now time.Duration) {
	bodies := map[bodyID][]byte{}
	for _, a := range o.alerts.byMark {
		if a.size > 0 {
			bodies[a.bodyID()] = a.Body
		}
	}
	lost := map[bodyID]bool{}
	for number, m := range o.byNumber {
		if m.shared == 0 || !m.pending() || m.bodiless {
			continue
		}
		body, found := bodies[m.shared]
		if lostAt, was := o.disowned.at[m.shared.lostID()]; was && o.log.Key(number).Less(o.log.Key(lostAt)) {
			delete(o.byNumber, number)
		} else if m.sharedBody = body; !found {
			lost[m.shared] = true
			delete(o.byNumber, number)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(lost)) {
		o.disown(now, id.lostID())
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
func (s *alerts) wantedBeside(a *alert) map[*message]bool {
	wanted := map[*message]bool{}
	for _, other := range s.list {
		for _, r := range other.sharing(a) {
			wanted[r.letter] = wanted[r.letter] || other.ended.None()
		}
	}
	return wanted
}

// prolong gives the letters that an alert has taken over its own deadline, if that is later. No record says so but the alert's.
func (o *Outbox) prolong(a *alert) {
	for _, r := range a.recipients {
		if m := r.letter; m != nil && m.pending() && m.due < a.due {
			m.due = a.due
			o.deadlines.Set(m, m.due)
		}
	}
}

// makeUrgent is for the ordinary letters of a lost first try, which have turned up since an urgent alert with its key began.
func (o *Outbox) makeUrgent(now time.Duration, a *alert) {
	for _, r := range a.recipients {
		if m := r.letter; a.Urgent && m != nil && m.pending() && !m.urgent {
			if m.urgent = true; m.to.queue.urgentTo.Less(m.number) {
				o.hurry(now, m.to.queue, m)
			}
		}
	}
}

// sharesOrdinary reports whether an alert would take over a letter that waits and is not urgent, which cannot be changed.
func (o *Outbox) sharesOrdinary(request *mail.Alert) bool {
	waiting := map[identity.Name]bool{}
	for _, other := range o.alerts.list {
		for _, r := range other.sharing(&alert{Alert: *request}) {
			if m := r.letter; m != nil && m.pending() && !m.urgent || r.unsent() && !other.Urgent && other.ended.None() {
				waiting[r.name] = true
			}
		}
	}
	return slices.ContainsFunc(request.Names, func(name identity.Name) bool { return waiting[name] })
}

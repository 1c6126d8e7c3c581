package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
)

// This file is about records that turned up only after a later term had begun.

// passedUnsent is for a letter that its destination has no verdict on, and will never take. It reports whether that is
// because later ones went while it was missing, or because a lost term had higher numbers than this boot gave it.
func (o *Outbox) passedUnsent(m *message) bool {
	keptIn, _ := o.log.Past.Late(m.number)
	return (keptIn != 0 || m.asksFirst && m.refusal.None() && o.log.Fresh(m.number)) && !m.left
}

// cancelUnplaced keeps the order too. A letter that turned up late may have been offered after one with a higher number.
func (o *Outbox) cancelUnplaced(now time.Duration, all []*message) {
	next := map[*destination]mark.Term{} // of the nearest later letter that may still arrive
	for _, m := range slices.Backward(all) {
		if m.forgotten || m.final != nil {
			continue
		}
		keptIn, unplaced := o.log.Past.Late(m.number)
		if later := next[m.to]; unplaced && m.number.Term < later && later < keptIn && m.pending() {
			o.lapse(now, m)
		} else if keptIn == 0 && m.pending() {
			next[m.to] = m.number.Term
		}
	}
}

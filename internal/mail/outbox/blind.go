package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

// Earlier releases sent a letter blind, to the era of any record. Only clocks can show that it came after that era's end.

// Clocks time what an earlier boot did. It is part of [witness.Clocks].
type Clocks interface {
	AtMost(now time.Duration, made mark.Mark, reading time.Duration) time.Duration
}

// BlindBoots lists those that accepted such letters which are not settled.
func (o *Outbox) BlindBoots() (boots []uint32) {
	for _, m := range o.unsettled {
		if m.unsettled != nil && m.left && !m.asksFirst {
			boots = append(boots, m.number.Boot)
		}
	}
	return slices.Compact(boots)
}

// cameAfter reports whether such a letter is younger than the era of an answer. An imported one's age rests on the time of day.
func (o *Outbox) cameAfter(now time.Duration, m *message, a *letter.Answer) bool {
	return !m.asksFirst && !m.decided() && m.receipt.None() && o.Origins[m.tag] == nil && m.era.Generation() == a.Era.Generation() &&
		o.Clocks.AtMost(now, m.number, m.accepted) < a.EraAge
}

// takeBack is for a letter that has left, and that nobody can have taken.
func (o *Outbox) takeBack(now time.Duration, m *message) {
	q := m.to.queue
	m.bound, m.left, q.unbound = false, false, q.open.first
	o.log.Append(now, encodeNote(kindUnbind, m.number))
	if q.resend(m); m.cancelled() {
		o.ask(now, m)
	}
}

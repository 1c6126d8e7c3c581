package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// Earlier releases sent a letter blind, to the era of any record. Only clocks can show that it came after that era's end.
// So it is with a letter after a catch-up in doubt, which counts as having left in the earliest era that it can have had.

// Clocks time what an earlier boot did. It is part of [witness.Clocks].
type Clocks interface {
	EraAge(now time.Duration) time.Duration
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
	return !m.decided() && m.receipt.None() && o.Origins[m.tag] == nil && m.era.Generation() == a.Era.Generation() && o.mostAge(now, m) < a.EraAge
}

// mostAge is [wire.Never] for a letter that clocks say nothing about. One of an alert is as old as the first with its key.
func (o *Outbox) mostAge(now time.Duration, m *message) time.Duration {
	if !m.asksFirst || m.presumed && m.shared == 0 {
		return o.Clocks.AtMost(now, m.number, m.accepted)
	}
	if shared, _ := o.author.Shared(m.shared); !shared.Since.None() && o.mayHaveGone(Owed{Since: shared.Since}) && o.log.Key(shared.Since).Less(o.log.Key(m.number)) {
		return o.Clocks.AtMost(now, shared.Since, shared.Accepted)
	}
	return wire.Never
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

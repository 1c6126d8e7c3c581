package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A friend that holds a letter may have room only for the mark of its outcome. One lost disk would then take back a final state,
// so that mark names the letter.

// recallDeliveries settles such letters again as the outbox opens, and those whose blanked record has their outcome.
func (o *Outbox) recallDeliveries(now time.Duration, all []*message) {
	recall := func(m *message, verdict letter.Verdict) {
		if m.Unsettled() && !(m.stopped && verdict == letter.Taken) {
			if o.settle(now, m, verdict); m.lapse == nil { // one that has lapsed is in the other heap
				o.deadlines.Set(m, wire.Never) // or it could be listed as unconfirmed
			}
			m.recalled = true
		}
	}
	for _, m := range all {
		if m.Unsettled() && m.purgedAs != 0 {
			recall(m, m.purgedAs)
		}
	}
	for _, s := range o.log.Copier.Settled() {
		recall(o.byNumber[s.Number], letter.Verdict(s.Verdict))
	}
	for _, m := range o.settling {
		o.nameInMarks(m.number, m.verdict)
	}
	o.log.Copier.WatchOutcomes(func(number mark.Mark) bool {
		i := o.ledger.finals.of(number)
		return i < 0 || o.log.Copier.Copied(o.ledger.finals.Shared(i).home)
	})
}

func (o *Outbox) nameInMarks(number mark.Mark, verdict letter.Verdict) {
	if plain(verdict) != abandoned { // which is not final
		o.log.Copier.NoteSettled(number, byte(verdict))
	}
}

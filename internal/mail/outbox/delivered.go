package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A friend that holds a letter may have room only for the mark of its outcome. One lost disk would then take back "delivered",
// so that mark names the letter.

// recallDeliveries settles such letters again, as the outbox opens.
func (o *Outbox) recallDeliveries(now time.Duration) {
	for _, number := range o.log.Copier.Deliveries() {
		if m := o.byNumber[number]; m.Unsettled() && !m.stopped {
			if o.settle(now, m, letter.Taken); m.lapse == nil { // one that has lapsed is in the other heap
				o.deadlines.Set(m, wire.Never) // or it could be listed as unconfirmed
			}
			m.recalled = true
		}
	}
	for _, m := range o.settling {
		if m.verdict == letter.Taken {
			o.log.Copier.NoteDelivered(m.number)
		}
	}
	o.log.Copier.WatchOutcomes(func(number mark.Mark) bool {
		i := o.ledger.finals.of(number)
		return i < 0 || o.log.Copier.Copied(o.ledger.finals.Shared(i).home)
	})
}

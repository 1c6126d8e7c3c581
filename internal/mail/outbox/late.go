package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/mark"
)

// This file is about records that turned up only after a later term had begun.

// listAgain gives new keys to the events that cursors have passed unseen. The old ones become their aliases.
func (o *Outbox) listAgain(now time.Duration) {
	for series := range o.events {
		s := &o.events[series]
		again := feed.PassedOver(o.log, s.Items)
		for _, e := range again {
			if series == lapses && e.of.final != nil {
				continue
			}
			if e.Key.Term >= e.Alias.Term { // else the node has since written the same
				e.Alias = o.writeAgain(now, series, e)
			}
			e.Key, e.Alias = e.Alias, e.Key
		}
		if again != nil {
			s.Sort()
		}
	}
}

func (o *Outbox) writeAgain(now time.Duration, series int, e *event) mark.Mark {
	m := e.of
	data := encodeNote(kindLapse, m.number)
	if series == finals {
		data = m.encodeFinal()
	}
	record := o.log.Append(now, slices.Concat(data[:1], e.Key.Append(nil, none), data[2:])) // in place of no alias
	if series == finals {
		m.home = record.Home
	}
	o.live, e.cost = o.live+cost(record.Data)-e.cost, cost(record.Data)
	return record.Mark
}

// passedUnsent is for a letter that its destination has no verdict on, and will never take. It reports whether that is
// because later ones went while it was missing.
func (o *Outbox) passedUnsent(m *message) bool {
	keptIn, _ := o.log.Late(m.number)
	return keptIn != 0 && !m.left
}

// cancelUnplaced keeps the order too. A letter that turned up late may have been offered after one with a higher number.
func (o *Outbox) cancelUnplaced(now time.Duration, all []*message) {
	next := map[*destination]mark.Term{} // of the nearest later letter that may still arrive
	for _, m := range slices.Backward(all) {
		if m.forgotten || m.final != nil {
			continue
		}
		keptIn, unplaced := o.log.Late(m.number)
		if later := next[m.to]; unplaced && m.number.Term < later && later < keptIn && m.pending() {
			o.lapse(now, m)
		} else if keptIn == 0 && m.pending() {
			next[m.to] = m.number.Term
		}
	}
}

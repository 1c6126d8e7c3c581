package copies

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
)

// Escort gives a friend the one copy that a record lacks to be Safe. It returns a function that hands the friend a signal
// to send on. It returns nil, and does nothing, if another friend's answer would come sooner.
func (c *Copier) Escort(now time.Duration, name identity.Name, record mark.Mark) (entrust func(signal []byte)) {
	f := c.roster.friend(name)
	note := c.sendNote(now, f, record)
	if note == nil {
		return nil
	}
	return func(signal []byte) {
		f.stream.Write((&keeper.Message{Verb: keeper.Escort, After: note.end, Sealed: signal}).Encode())
	}
}

// Gate is like Escort, for a request that the friend itself is to read.
func (c *Copier) Gate(now time.Duration, name identity.Name, record mark.Mark) (g keeper.Gate, ok bool) {
	if f := c.roster.friend(name); f != nil && f.terse {
		if note := c.sendNote(now, f, record); note != nil {
			return keeper.Gate{Token: f.token, After: note.end}, true
		}
	}
	return g, false
}

func (c *Copier) sendNote(now time.Duration, f *friend, record mark.Mark) *request {
	r := c.row
	if f == nil || !r.Reached(batch.Durable, record) || r.Reached(batch.Safe, record) || !r.Reached(batch.Safe, r.Floor) || c.owesMark() {
		return nil
	}
	b, ready := r.Batches[r.After(batch.Safe)], c.roster.writable(now)&c.roster.answering
	if b.Last < record.Place || b.Holders|b.Sent != 0 || b.Size > smallBatch || b.Trims || b.Later {
		return nil
	}
	if ready&f.bit == 0 || !f.up || f.Term < c.term.ID || !f.hasRoom(batch.Largest) {
		return nil
	}
	_, least := c.soonest(now, b, ready)
	quickest := func(wait time.Duration) bool { return wait-f.transit(0) <= least+margin/4 } // one resend can make a friend seem that much slower
	if passesEarly := f.terse; !quickest(f.wait(now, b.Size)) && !(passesEarly && quickest(f.transit(f.toCross()+b.Size))) {
		return nil
	}
	note := f.book(now, &request{batch: b})
	c.friends.post(now, []*request{note})
	if c.friends.Wake(); note.end == 0 { // the store has broken
		return nil
	}
	c.entrust(now, b, secondRest)
	c.note = awaitedNote{}
	return note
}

// The outcome of the letter has mostly come by then.
const secondRest = 500 * time.Millisecond

// Nobody waits for the second copy of a note for which a friend vouches, so that waits to share a packet and a sync with the next batch.
type unhurried struct {
	note    *batch.Batch
	until   time.Duration
	longest time.Duration // until, once a friend has the first
}

// hurried returns the index past the batches whose second copies are due.
func (c *Copier) hurried(now time.Duration) int {
	end := c.sendable()
	if u := &c.unhurried; u.note != nil && c.lodged(u.note) {
		u.until = u.longest
	}
	if now < c.unhurried.until && end > 0 && c.row.Batches[end-1] == c.unhurried.note {
		return end - 1
	}
	c.unhurried = unhurried{}
	return end
}

package copies

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A letter need not wait until a friend has synced the note of its era. It is enough that one has the note and vouches for it:
// a catch-up then finds the note, or is blind. See keeper/escort.go. That takes a packet more, so it is only for an idle wire.

// A Way says how a note's letter expects to leave.
type Way uint8

// The ways.
const (
	OnceVouched Way = 1 + iota // see [Copier.Vouched]
	ByEscort                   // see [Copier.Escort], which picks the friend for the first copy
)

// An awaitedNote is the latest that a letter waits for, until its first copy is on its way.
type awaitedNote struct {
	batch.Span
	way Way
}

// A pledge is the latest stretch of a session's stream for which the friend was asked to vouch.
type pledge struct {
	upTo    uint64
	askedBy uint64 // the offset at which that question ends
}

// Expedite takes a note that has just been written, with any records that go with it.
func (c *Copier) Expedite(note batch.Span, way Way) { c.note = awaitedNote{note, way} }

// sendable returns the index of the first batch that may not be copied yet. An escort is chosen once its note is Durable.
func (c *Copier) sendable() int {
	if c.note.way == ByEscort && !c.row.Reached(batch.Durable, c.note.First) {
		return min(c.row.AfterWritten(), c.row.Search(c.note.First.Next())-1)
	}
	return c.row.AfterWritten()
}

// askToVouch looks among the requests of a plan for the note's first copy.
func (c *Copier) askToVouch(now time.Duration) {
	if c.note.way == 0 {
		return
	}
	for _, r := range c.out {
		b, f := r.batch, r.to
		if b == nil || b.Term != c.note.First.Term || b.Place > c.note.First.Place || b.Last < c.note.First.Place {
			continue
		}
		if r.vouch = f.terse && f.up && !f.shared && !f.sparing(); r.vouch {
			c.entrust(now, b, f.transit(f.toCross())*3/2+margin/10)
		}
		c.note = awaitedNote{}
		return
	}
}

// entrust is for the batch of a note whose letter may leave before any friend has synced that. Its second copy rests,
// unless no friend has the first within some time.
func (c *Copier) entrust(now time.Duration, b *batch.Batch, patience time.Duration) {
	if c.entrusted = max(c.entrusted, b.Last); b.Place == b.Last || b.Mark == c.note.First && b.End() == c.note.Last {
		c.unhurried = unhurried{b, now + min(patience, secondRest), now + secondRest}
	}
}

// askToVouch follows a request in the stream.
func (f *friend) askToVouch(r *request) {
	f.pledge = pledge{r.end, f.stream.Write((&keeper.Message{Verb: keeper.Escort, After: r.end}).Encode())}
}

func (f *friend) vouchesFor(b *batch.Batch) bool {
	return f.stream.Acked() >= f.pledge.askedBy && slices.ContainsFunc(f.requests, func(r *request) bool { return r.batch == b && r.end != 0 && r.end <= f.pledge.upTo })
}

// lodged reports whether some friend has synced a batch, or vouches for it.
func (c *Copier) lodged(b *batch.Batch) bool {
	return b.Holders != 0 || slices.ContainsFunc(c.roster.friends, func(f *friend) bool { return f.vouchesFor(b) })
}

// Vouched reports whether a record is Durable, and some friend has synced or vouches for it and for each before it.
func (c *Copier) Vouched(m mark.Mark) bool {
	r := c.row
	if m.Term != r.Head.Term || m.Place > c.entrusted || !r.Reached(batch.Durable, m) || !r.Reached(batch.Safe, r.Floor) || c.owesMark() {
		return false
	}
	for _, b := range r.Batches[r.After(batch.Safe):] {
		if b.Place > m.Place {
			break
		}
		if !c.lodged(b) {
			return false
		}
	}
	return true
}

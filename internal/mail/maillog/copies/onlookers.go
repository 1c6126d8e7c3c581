package copies

import (
	"math/bits"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
)

// An onlooker is a friend that has no copy of a batch, since two others have. A few short batches go to onlookers as well,
// so that a half-open log finds them at whichever friend is in reach. Nothing waits for those copies.

// A friend that was away gets this many of the latest such batches.
const mostForAll = 32

// canLookOn is false for a friend whose link needs its airtime for mail. With no stated rate only a long round trip shows
// that, and the queue behind it may be just why letters wait.
func (f *friend) canLookOn() bool {
	return f.up && !f.shared && !f.thin() && (f.rated || f.roundTrip < 2*margin)
}

// HasOnlookers reports whether the node has more friends than a batch has copies.
func (c *Copier) HasOnlookers() bool { return len(c.roster.friends) > copies }

// Overlooked reports whether some friend that could be told of a batch is to have no copy of it.
func (c *Copier) Overlooked(home batch.Home) bool {
	var keepers uint64
	if b := home.Batch; b != nil {
		keepers = b.Holders | b.Sent
	}
	told := c.roster.those((*friend).canLookOn)
	if bits.OnesCount64(told) >= copies { // those keep the note, at no cost in airtime, until a friend is back
		told |= c.roster.those(func(f *friend) bool { return !f.up && !f.shared && !f.thin() })
	}
	return bits.OnesCount64(keepers|told) > max(copies, bits.OnesCount64(keepers))
}

// GiveToAll takes a batch that is not yet synced.
func (c *Copier) GiveToAll(b *batch.Batch) {
	if len(c.forAll) == mostForAll {
		c.forAll = slices.Delete(c.forAll, 0, 1)
	}
	c.forAll = append(c.forAll, b)
}

func (c *Copier) handOutToAll(now time.Duration, ready uint64) {
	if len(c.forAll) == 0 {
		return
	}
	all := c.roster.those(func(*friend) bool { return true })
	c.forAll = slices.DeleteFunc(c.forAll, func(b *batch.Batch) bool { return all&^b.Holders == 0 || !c.row.Floor.Less(b.Key()) })
	for _, b := range c.forAll {
		lacking := ready &^ b.Holders &^ b.Sent
		if lacking == 0 || b.Holders|b.Sent == 0 { // its first copy goes in the log's order
			continue
		}
		for _, f := range c.roster.friends {
			if lacking&f.bit != 0 && f.canLookOn() && f.hasRoom(batch.Largest) && f.unstored < window {
				c.ask(now, f, &request{batch: b})
			}
		}
	}
}

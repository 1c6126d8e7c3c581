package copies

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
)

// This file is what the log's trims ask of the copier, and tell it.

// Tight returns the friends that are short of room, unless two others are answering and have some.
func (c *Copier) Tight() uint64 { return c.roster.tight }

// AllFull reports whether no friend whose link is up has room.
func (c *Copier) AllFull() bool { return c.roster.allFull }

// Trimmed takes the batches that the row's floor has just passed. It returns the friends that may hold such batches.
func (c *Copier) Trimmed(old []*batch.Batch) (holders uint64) {
	for _, b := range old {
		c.replaced |= b.Holders | b.Sent
	}
	c.freed = false
	c.exposed = slices.DeleteFunc(c.exposed, func(b *batch.Batch) bool { return !c.row.Floor.Less(b.Key()) })
	return c.replaced
}

// CarriedIn takes a new batch that has some of their records.
func (c *Copier) CarriedIn(trim *batch.Batch) {
	if trim.Rare().Earlier != 0 {
		c.exposed = append(c.exposed, trim)
	}
}

// Freed reports whether Free has followed the last trim.
func (c *Copier) Freed() bool { return c.freed }

// Free lets friends drop what the last trim replaced. They are told at once, as the next trim holds back their drops
// until it has a copy.
func (c *Copier) Free(now time.Duration) {
	c.unneeded = mark.Mark{Term: c.row.Head.Term}
	for i, b := range c.row.Batches {
		if i == 0 || b.Less(c.unneeded) {
			c.unneeded = b.Mark
		}
	}
	for _, f := range c.roster.friends {
		f.stale = f.stale || c.replaced&f.bit != 0
	}
	c.freed, c.replaced, c.friends.dirty = true, 0, true
	c.friends.post(now, c.plan(now))
}

// TrimTime is how long the links need for the copies of a full batch.
func (c *Copier) TrimTime() time.Duration {
	times := make([]time.Duration, 1, 16)
	for _, f := range c.roster.friends {
		if f.up {
			times = append(times, f.transit(batch.FullSize))
		}
	}
	slices.Sort(times)
	return times[min(copies, len(times)-1)]
}

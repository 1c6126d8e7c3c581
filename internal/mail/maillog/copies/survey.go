package copies

import (
	"slices"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
)

// What a catch-up stores cannot be dropped until the node is whole. So a half-open node on a small disk stores only the newest
// batches while some friend is away, as that may know the rest to be replaced. And it stores none if they would not all fit.
// It reads the others all the same. They show which letters are pending, who its people are, and in the end every reader. What
// those have had of its new mail can then be freed, which makes room.

// A survey is that reading.
type survey struct {
	surveying bool
	unfit     int64          // the bytes that are lacking once every friend has answered, if they do not fit, or 0
	unstored  int64          // and at any time during a survey
	read      mark.Set       // and not stored
	unheard   []*batch.Batch // of those, until the log takes them
	surveyed  bool           // all that any friend holds is stored or read
	unjammed  bool
}

// weighRoom sets unfit, for a node that has half-open terms.
func (c *catchUp) weighRoom(m moment, waits bool) {
	before := c.unfit
	if c.unfit = 0; m.ownsHalf && c.tight && !waits && (before != 0 || c.lacking > m.room) {
		if lacking := c.weigh(c.roster.friends, c.unwanted()); lacking > max(0, m.room) {
			c.unfit = lacking
		}
	}
	if (before == 0) != (c.unfit == 0) {
		c.reconsider()
	}
}

// readOn returns the survey's next requests. One that is no longer wanted ends once those that it has made have.
func (c *catchUp) readOn(m moment, wanted bool) []*request {
	if !c.surveying {
		c.reconsider()
	}
	known, waiting := c.unwanted(), m.unwritten
	if c.unfit != 0 { // only the stored batches could show that the skipped ones are replaced
		known = slices.Clone(c.Found.Marks)
	}
	for _, run := range c.read {
		known.Add(run)
	}
	for _, b := range c.unheard {
		waiting += len(b.Body)
	}
	if !wanted {
		waiting = window
	}
	if m.now >= c.reshareAt {
		c.unstored = c.weigh(c.roster.friends, c.unwanted())
	}
	out := c.plan(m.now, c.roster.friends, known, waiting)
	c.surveyed = c.surveyed || c.unfit != 0 && c.listenUntil == 0 && !slices.ContainsFunc(c.roster.friends, c.awaits)
	if c.surveying = wanted || slices.ContainsFunc(c.roster.friends, func(f *friend) bool { return len(f.fetching) > 0 }); !c.surveying {
		c.unstored = 0
		c.reconsider()
	}
	return out
}

// onlyReads reports whether a batch that a friend has sent is not to be stored.
func (c *catchUp) onlyReads(f *friend, b *batch.Batch) bool {
	from := c.sources[f]
	return c.surveying && (c.unfit != 0 || from == nil || !slices.ContainsFunc(from.held[:from.newest], func(h keeper.Holding) bool { return h.Run.Has(b.Mark) }))
}

// TakeSurveyed returns the batches that the catch-up of a half-open log has read since the last call, and has not stored.
func (g *Guard) TakeSurveyed() (read []*batch.Batch) {
	read, g.catchUp.unheard = g.catchUp.unheard, nil
	return read
}

// Surveyed reports whether a half-open log has been given every record from before the loss, though its disk has no room for them.
func (g *Guard) Surveyed() bool {
	return g.HalfOpen() && g.catchUp.surveyed && len(g.catchUp.unheard) == 0
}

// Unjam is for a surveyed log that has mail to free, and no room for the record of that. Version 0.7 fetched until the disk
// took nothing more. A drop needs no room, so the oldest batches move to memory, where they are the first that a trim ends.
// Friends hold each of them.
func (g *Guard) Unjam() {
	room := g.host.Room()
	if !g.Surveyed() || !g.disk.Failing() || room.Free > -room.Reserve*3/4 || g.catchUp.unjammed || len(g.catchUp.Found.Parcels) > 0 {
		return
	}
	first, _ := g.host.Span(disk.Own)
	below, bytes := first, int64(0)
	for _, f := range g.catchUp.Found.ByIndex() {
		own := g.state.Term.Own(f.Term)
		if f.Index < first {
			continue
		} else if bytes >= room.Reserve/2 || own && !g.row.Reached(batch.Kept, f.End()) || own && f.Holders == 0 || !own && !f.Fetched {
			break
		}
		f.Body, below, bytes = g.disk.Body(f.Batch), f.Index+1, bytes+int64(f.Size)
		if !own {
			f.Index = 0 // a pause fetches it again
		}
	}
	if g.catchUp.unjammed = below > first; below > first {
		g.disk.DropBelow(below)
	}
}

package copies

import (
	"cmp"
	"slices"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
)

// A half-open node frees nothing, as the past may name a reader that has yet to get its new mail. But that mail can leave no
// room for the past, if the friends that were away hold more than those in reach did. The catch-up then reads all that they
// hold without storing it. That shows every reader, so what those have had can be freed. It fetches again once all fits.

// A survey is that reading.
type survey struct {
	unfit    int64          // the bytes that are lacking, while they do not fit, or 0
	read     mark.Set       // and not stored
	unheard  []*batch.Batch // of those, until the log takes them
	surveyed bool           // all that any friend holds is stored or read
	unjammed bool
}

// weighRoom reports whether what is lacking would fill the disk of a node that has half-open terms. It follows postpone.
func (c *catchUp) weighRoom(m moment) (unfit bool) {
	before := c.unfit
	if c.unfit = 0; m.ownsHalf && c.tight && !c.onlyNewest && (before != 0 || c.lacking > m.room) {
		if lacking := c.weigh(c.roster.friends, c.unwanted()); lacking > 0 && lacking > m.room {
			c.unfit = lacking
		}
	}
	if c.unfit == 0 && slices.ContainsFunc(c.roster.friends, func(f *friend) bool { return len(f.fetching) > 0 }) {
		c.unfit = before // only readOn ends the requests for what was not stored
	}
	if (before == 0) != (c.unfit == 0) {
		c.reconsider()
	}
	return c.unfit != 0
}

// readOn returns the survey's next requests.
func (c *catchUp) readOn(m moment) []*request {
	known, waiting := slices.Clone(c.Found.Marks), 0
	for _, run := range c.read {
		known.Add(run)
	}
	for _, b := range c.unheard {
		waiting += len(b.Body)
	}
	out := c.plan(m.now, c.roster.friends, known, waiting)
	c.surveyed = c.surveyed || c.listenUntil == 0 && !slices.ContainsFunc(c.roster.friends, c.awaits)
	return out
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
	for _, f := range sorts.Sorted(slices.Values(g.catchUp.Found.List), func(a, b *past.Finding) int { return cmp.Compare(a.Index, b.Index) }) {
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

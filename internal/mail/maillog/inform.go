package maillog

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
)

// inform tells a friend what is not in any batch.
//
// A friend that has synced how far the log is Safe lets a catch-up tell whether anything is missing. So that mark
// stands in for a batch that fits nowhere, and for all that a friend held before it lost its disk.
func (c *copier) inform(now time.Duration, f *friend, pass mark.Mark) {
	r := c.row
	tell := func(verb keeper.Verb, s keeper.State) {
		c.ask(now, f, &request{Message: keeper.Message{Verb: verb, State: s}})
	}
	if f.Safe.Less(pass) {
		tell(keeper.Mark, keeper.State{Safe: pass})
	}
	c.spreadTo(now, f)
	if latest := r.last(Durable); f.Highest.Less(latest) && latest.Term == r.head.Term {
		if f.markAt = cmp.Or(f.markAt, now+markAfter); now >= f.markAt {
			tell(keeper.Mark, keeper.State{Highest: latest})
		} else {
			c.markAt = min(c.markAt, f.markAt)
		}
	}
	if f.Friends != c.list && (!f.whole || !c.orphaned()) {
		f.Friends = c.list
		tell(keeper.Friends, keeper.State{Friends: c.list, Safe: r.last(Safe), Highest: r.last(Durable)})
	}
	// An earlier boot may have acted on all that is on the disk.
	if !f.whole {
		if f.refillAt = cmp.Or(f.refillAt, r.head.Next()); r.reached[Kept]+1 >= f.refillAt.Place && !c.orphaned() && !c.needsParcels(f) {
			f.whole, f.askUntil = true, now+meshFor
			tell(keeper.Refill, keeper.State{Safe: r.last(Safe)})
		}
	}
	if f.stale {
		c.drop(now, f)
	}
}

// spreadTo is also for a friend that cannot write. Its answer has shown that it holds no lost branch.
func (c *copier) spreadTo(now time.Duration, f *friend) {
	if r, spread := c.row, c.roster.spread; f.Highest.Less(spread) && r.Reached(Durable, spread) {
		c.ask(now, f, &request{Message: keeper.Message{Verb: keeper.Mark, State: keeper.State{Highest: mark.Max(spread, r.last(Durable))}}})
	}
}

// drop tells a friend to let go of what trims have replaced, up to the first that is owed to it.
func (c *copier) drop(now time.Duration, f *friend) {
	floor := c.unneeded
	if b := c.firstOwed(f, 0); b != nil {
		floor = minMark(floor, b.hauled().from.first)
	}
	if !f.floor.Less(floor) || c.orphaned() {
		return
	}
	f.floor, f.stale = floor, floor != c.unneeded
	c.ask(now, f, &request{Message: keeper.Message{Verb: keeper.Drop, Floor: floor}})
	c.exposed = slices.DeleteFunc(c.exposed, func(b *batch) bool {
		if b.hauled().from.last.Less(floor) {
			b.earlier &^= f.bit
		}
		return b.earlier == 0
	})
}

// orphaned reports whether some Safe batch is at no friend on the list, and soon can be. Until it is, a friend goes on
// admitting its loss, none drops anything, and all keep the old list, so that a catch-up would ask one that has left.
func (c *copier) orphaned() bool {
	return slices.ContainsFunc(c.row.batches[:c.row.after(Safe)], func(b *batch) bool { return b.holders == 0 && c.coming(b, c.old[0]) })
}

package maillog

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
)

// A closed log drops nothing as a rule, since a catch-up may find a trim to be lost. But the mail on an old disk can leave
// no room for what has replaced it. It goes if every friend has answered, nothing is in doubt, and they list all the rest.

// makeRoom reports whether the catch-up is to begin again, on a disk that has dropped its oldest batches.
func (l *Log) makeRoom(now time.Duration, c *catchUp) bool {
	if c.examined || slices.ContainsFunc(l.roster.friends, func(f *friend) bool { return !f.answered && !f.retired }) {
		return false
	}
	c.examined = true
	if c.doubt != "" || !c.vouched || c.weigh(l.roster.friends, c.found.marks) < l.host.Room().Free/2 {
		return false
	}
	below := c.obsoleteBelow(l.state)
	if below == 0 {
		return false
	}
	l.abandon()
	l.dropBelow, l.restate, l.catchUp = below, true, nil
	l.renewAll(now)
	return true
}

// obsoleteBelow returns an index on the node's disk before which all batches are replaced, or 0.
func (c *catchUp) obsoleteBelow(own state) (index uint64) {
	newest, claimed := c.newestTerm()
	if claimed > newest.id || len(c.found.parcels) > 0 || !c.listsAllPastFloor(&newest) {
		return 0
	}
	safe := own.safe
	for _, f := range c.found.list {
		if f.Term == own.term.id && !f.fetched {
			safe = max(safe, f.safe)
		}
	}
	// One that was never Safe may be of a branch that only this disk has.
	for _, f := range slices.SortedFunc(slices.Values(c.found.list), func(a, b *finding) int { return cmp.Compare(a.index, b.index) }) {
		if f.index == 0 { // it is still on its way there
			continue
		}
		if !f.End().Less(c.floor) || newest.hasUnseen(f.Run) || f.Term == newest.id && (f.Term != own.term.id || f.Last > safe) {
			break
		}
		index = f.index + 1
	}
	return index
}

// listsAllPastFloor reports whether friends list every batch from the floor to the highest mark, on one branch.
func (c *catchUp) listsAllPastFloor(newest *term) bool {
	var listed mark.Set
	for _, l := range c.held {
		for _, run := range l.Set {
			listed.Add(run)
		}
	}
	for _, run := range newest.kept {
		for gap := range listed.Gaps(run) {
			if !gap.End().Less(c.floor) {
				return false
			}
		}
	}
	next := uint64(1)
	if c.floor.Term == newest.id {
		next = c.floor.Place
	}
	for _, run := range slices.SortedFunc(slices.Values(listed), func(a, b mark.Run) int { return a.Compare(b.Mark) }) {
		if run.Term == newest.id && run.Last >= next {
			if run.Place > next || run.Place < next && next > max(1, c.floor.Place) {
				return false
			}
			next = run.Last + 1
		}
	}
	return c.roster.those(func(f *friend) bool { return f.Highest.Term == newest.id && f.Highest.Place >= next }) == 0
}

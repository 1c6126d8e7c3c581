package maillog

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A friend that was added after a backup, while all others were off, is on no list but its own. It calls with that.
// Only the list is under the node's seal. So the caller's mark decides nothing but whether an open log looks into it.

// Called takes what a member that is not in the settings says that it holds.
func (l *Log) Called(now time.Duration, name identity.Name, held keeper.State) {
	list, _ := l.signedMark(held.Friends)
	asked, retired := l.readList(list)
	if !slices.Contains(asked, name) || l.phase == cloned || l.catchUp != nil && l.catchUp.stage == agreed {
		return
	}
	if l.phase == behind && l.sign.atBoot && !l.state.began(restored) { // only data/ was lost, so it can only be a former friend
		if c := l.catchUp; c != nil && l.roster.friend(name) == nil && len(c.callers) <= mostAsked {
			c.callers[name] = caller{highest: held.Highest, retired: retired[name]}
		}
		return
	}
	if l.phase != behind {
		t := &l.state.term
		known := slices.Contains(l.former, name) || retired[name].Less(l.retired[name]) || l.putsOff(name, held.Highest)
		if !l.Heard() || known || len(l.roster.friends) == mostAsked || !l.lacks(held.Highest) && !t.unseen(held.Highest) {
			return
		}
		l.close(now, string(name)+", which is not in the settings, holds mail that this node's disk lacks")
	}
	l.askCaller(now, name, retired[name])
}

func (l *Log) askCaller(now time.Duration, name identity.Name, retired mark.Mark) {
	if unknown := l.roster.friend(name) == nil; l.befriend(now, name, true) {
		f := l.roster.friend(name)
		f.caller = f.caller || unknown
		f.nameAt(retired)
		l.dirty = true
	}
}

// A caller has been removed from the settings. It gets no link, unless it may hold what the friends lack.
type caller struct {
	highest mark.Mark // that it holds
	retired mark.Mark // by its own list
	needed  bool
}

// heedsACaller is for a catch-up that has all that its friends hold.
func (c *catchUp) heedsACaller() (heeds bool) {
	for name, from := range c.callers {
		m := from.highest
		if from.needed = !m.None() && !c.found.marks.Has(m) && !m.Less(c.floor) && !from.retired.Less(c.retired[name]); from.needed {
			c.callers[name], heeds = from, true
		}
	}
	return heeds
}

func (l *Log) askNeededCallers(now time.Duration, c *catchUp) {
	for _, name := range slices.Sorted(maps.Keys(c.callers)) {
		if from := c.callers[name]; from.needed {
			delete(c.callers, name)
			l.askCaller(now, name, from.retired)
			l.dirty = true
		}
	}
}

// Asks reports whether a catch-up has a use for that name.
func (l *Log) Asks(name identity.Name) bool {
	f := l.roster.friend(name)
	return l.phase == behind && f != nil && !f.excused()
}

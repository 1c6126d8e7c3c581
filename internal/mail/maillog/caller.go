package maillog

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
)

// A friend that was added after a backup, while all others were off, is on no list but its own. It calls with that.
// Only the list is under the node's seal. So the caller's mark decides nothing but whether an open log looks into it.

// Called takes what a member that is not in the settings says that it holds.
func (l *Log) Called(now time.Duration, name identity.Name, held keeper.State) {
	list, _ := l.signedMark(held.Friends)
	asked, retired := l.readList(list, func(Departure) {})
	if !slices.Contains(asked, name) || l.phase == cloned || l.catchUp != nil && l.catchUp.stage == agreed {
		return
	}
	if l.phase == behind && l.sign.atBoot && !l.state.began(restored) { // only data/ was lost, so the settings lack no friend
		return
	}
	if l.phase != behind {
		t := &l.state.term
		known := slices.Contains(l.former, name) || retired[name].Less(l.retired[name]) || t.waives(name, held.Highest)
		if !l.Heard() || known || len(l.roster.friends) == mostAsked || !l.lacks(held.Highest) && !t.unseen(held.Highest) {
			return
		}
		l.close(now, string(name)+", which is not in the settings, holds mail that this node's disk lacks")
	}
	if unknown := l.roster.friend(name) == nil; l.befriend(now, name, true) {
		f := l.roster.friend(name)
		f.caller = f.caller || unknown
		f.nameAt(retired[name])
		l.dirty = true
	}
}

// Asks reports whether a catch-up has a use for that name.
func (l *Log) Asks(name identity.Name) bool {
	f := l.roster.friend(name)
	return l.phase == behind && f != nil && !f.excused()
}

package maillog

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// Unanswered reports whether a friend whose link is up has left this boot's questions unanswered for long. It relays and
// keeps nothing, so whoever waits for [Log.Heard] may wait for good.
func (l *Log) Unanswered(now time.Duration) bool {
	return slices.ContainsFunc(l.roster.friends, func(f *friend) bool { return f.up && !f.met && now >= f.movedAt+silentAfter })
}

// MuteFriends are those whose links are up, and that have long owed an answer.
func (l *Log) MuteFriends() (names []identity.Name) {
	for _, f := range l.roster.friends {
		if l.phase == open && l.roster.mute&f.bit != 0 && !f.dropped {
			names = append(names, f.name)
		}
	}
	return names
}

package copies

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// Unanswered reports whether a friend whose link is up has left this boot's questions unanswered for long. It relays and
// keeps nothing, so whoever waits for [Friends.Heard] may wait for good.
func (fs *Friends) Unanswered(now time.Duration) bool {
	return slices.ContainsFunc(fs.roster.friends, func(f *friend) bool { return f.up && !f.met && now >= f.movedAt+silentAfter })
}

// MuteFriends are those whose links are up, and that have long owed an answer.
func (fs *Friends) MuteFriends() (names []identity.Name) {
	for _, f := range fs.roster.friends {
		if fs.stance.phase == open && fs.roster.mute&f.bit != 0 && !f.dropped {
			names = append(names, f.name)
		}
	}
	return names
}

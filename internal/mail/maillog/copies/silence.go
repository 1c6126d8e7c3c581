package copies

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// Unanswered reports whether a friend whose link is up has left this boot's questions unanswered for long. It relays and
// keeps nothing, so whoever waits for [Friends.Heard] may wait for good.
func (fs *Friends) Unanswered(now time.Duration) bool {
	return slices.ContainsFunc(fs.roster.friends, func(f *friend) bool { return f.up && !f.met && (f.storeless || now >= f.movedAt+silentAfter) })
}

// MuteFriends are those whose links are up, and that have long owed an answer or have no store.
func (fs *Friends) MuteFriends() (names []identity.Name) {
	for _, f := range fs.roster.friends {
		if fs.stance.Working() && fs.roster.mute&f.bit != 0 && !f.dropped {
			names = append(names, f.name)
		}
	}
	return names
}

// SetStoreless takes whether a friend's link has said that it relays without its store.
func (fs *Friends) SetStoreless(name identity.Name, storeless bool) {
	if f := fs.roster.friend(name); f != nil && f.storeless != storeless {
		f.storeless, fs.dirty = storeless, true
	}
}

package copies

import (
	"math/bits"
	"time"

	"harborline.example/voltmesh/internal/mail/stream"
)

// A node's links may share a channel or an uplink, and nobody says so. Each copy that is then asked of a further friend
// makes all the others later, which would be a reason for more.

// Jammed reports whether more links are far behind with their copies than one batch needs. So others have been tried,
// and have done no better. One of them must have moved since it fell behind, or they may all have been cut.
func (c *Copier) Jammed(now time.Duration) bool {
	behind := c.roster.those(func(f *friend) bool {
		return f.up && f.stream.Unacked() >= stream.Fragment && now-longestQueue > f.dueAt()
	})
	moving := c.roster.those(func(f *friend) bool { return f.heardAt > f.dueAt() })
	return bits.OnesCount64(behind&c.roster.answering) > copies && behind&moving != 0
}

// crossing reports whether a request waits for the friend's link, and not for its disk.
func (f *friend) crossing(r *request) bool {
	return f.up && (r.end == 0 || f.stream.Acked() < r.end)
}

// OnlyShared reports whether friends share a radio channel with this node, and none is linked in another way.
func (c *Copier) OnlyShared() bool {
	return c.roster.those(func(f *friend) bool { return f.shared }) != 0 && c.roster.those(func(f *friend) bool { return f.up && !f.shared }) == 0
}

// SharedWait is how long the copies of so many bytes then take, if each of those friends has as many. Else it is 0.
func (c *Copier) SharedWait(bytes int) (wait time.Duration) {
	if !c.OnlyShared() {
		return 0
	}
	for _, f := range c.roster.friends {
		if f.shared && f.rated {
			wait += airtime(copies*bytes, int64(f.kbitPerS))
		}
	}
	return wait
}

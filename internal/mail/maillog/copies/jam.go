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

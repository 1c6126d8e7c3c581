package copies

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

const (
	// The bounds of [wire.Plausible], in Unix seconds.
	earliestWall = 1_577_836_800
	latestWall   = 3_471_292_800

	// RereadAfter is how often a friend's clock is read. It times a restart only to within its drift since then.
	RereadAfter = 6 * time.Hour
	// rereadGap is how often it is checked whether one is due.
	rereadGap = 5 * time.Minute
)

// clocks are what is known of the friends'.
type clocks struct {
	readings []Reading
	readFrom []identity.Name
	rereadAt time.Duration
}

// A Reading says that a friend's monotonic clock read Clock at some moment between this node's Asked and Heard.
// Life changes whenever that clock may have restarted.
type Reading struct {
	Life                uint32
	Clock, Asked, Heard time.Duration
}

// Readings are the latest of each friend that has answered this boot. The caller must not keep or change them.
func (fs *Friends) Readings() []Reading { return fs.readings }

func (c *clocks) noteReading(from identity.Name, r Reading) {
	if i := slices.Index(c.readFrom, from); i >= 0 {
		c.readings[i] = r
	} else {
		c.readings, c.readFrom = append(c.readings, r), append(c.readFrom, from)
	}
}

// Reread begins a new session with each idle friend whose clock was read long ago, since only its answer has that.
func (fs *Friends) Reread(now time.Duration) {
	if now < fs.rereadAt {
		return
	}
	fs.rereadAt = now + rereadGap
	for i, r := range fs.readings {
		if f := fs.roster.friend(fs.readFrom[i]); f != nil && f.up && !f.owes() && now >= r.Heard+RereadAfter {
			fs.renew(now, f)
		}
	}
}

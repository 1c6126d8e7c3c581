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

	// A friend times a restart only to within its drift since its clock was read. So that is done again this often, and
	// when there is new mail to time. That is no sooner than the gap, and takes at most this part of the friend's link.
	rereadAfter = 6 * time.Hour
	RereadGap   = 5 * time.Minute
	rereadShare = 10_000
	rereadSize  = 1 << 10
)

// clocks are what is known of the friends'.
type clocks struct {
	readings []Reading
	readFrom []identity.Name
	rereadAt time.Duration // when it is next checked whether one is due
	timedAt  time.Duration // when there was last new mail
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

// readVaguely reports whether an answer that comes now is too late to say when the friend's clock was read.
func (f *friend) readVaguely(now time.Duration) bool {
	return now-f.leftAt > 5*time.Second+2*f.transit(rereadSize) && !f.thin()
}

// Time says that an age or a deadline begins now.
func (fs *Friends) Time(now time.Duration) {
	if now >= fs.timedAt+time.Second {
		fs.timedAt, fs.rereadAt = now, now
	}
}

// Reread begins a new session with each idle friend whose clock was read long ago, since only its answer has that.
// New mail gets its copies first.
func (fs *Friends) Reread(now time.Duration, copying bool) {
	if now < fs.rereadAt {
		return
	}
	fs.rereadAt = now + RereadGap
	sharers := time.Duration(len(fs.readings) * len(fs.readings)) // all these friends, and theirs, may be on one channel
	for i, r := range fs.readings {
		old, beforeMail := now >= r.Heard+rereadAfter, fs.timedAt-r.Heard
		if !old && beforeMail < RereadGap {
			continue
		}
		switch f := fs.roster.friend(fs.readFrom[i]); {
		case f == nil || !f.up:
		case !old && beforeMail < sharers*rereadShare*8*rereadSize*time.Millisecond/time.Duration(max(1, f.kbitPerS)):
		case !f.owes() && !f.awaitsBatch() && (old || !copying):
			fs.renew(now, f)
		case !old:
			fs.rereadAt = now
		}
	}
}

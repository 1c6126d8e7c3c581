package bulletin

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A highWater is the latest time of day that a board has had. A clock that starts far back and is later put right would
// otherwise count that way as time spent off. One that is set while the node runs is believed.
type highWater struct {
	clock, mark time.Time // as they would read at the board's time 0
}

// see returns the mark as it reads now.
func (h *highWater) see(now time.Duration, wall time.Time) time.Time {
	clock := wall.Round(0).Add(-now)
	if wire.Plausible(wall) && clock.Sub(h.clock).Abs() > dateSlack {
		h.mark = clock
	}
	h.clock = clock
	h.raise(now, wall)
	return h.mark.Add(now)
}

func (h *highWater) raise(now time.Duration, to time.Time) {
	if mark := to.Round(0).Add(-now); wire.Plausible(to) && mark.After(h.mark) {
		h.mark = mark
	}
}

// agreeWithin is how near two clocks are if both are right.
const agreeWithin = 5 * time.Minute

// highestDate drops a lead over a clock that agrees with another node's, as a bulletin's number shows it: the boot that was
// ahead was then the wrong one. Boards that start with no date can agree too, but only far back, where a lead hides no time off.
func (b *Board) highestDate(now time.Duration, wall time.Time) time.Time {
	lead := b.date.see(now, wall).Sub(wall)
	agrees := func(e *entry) bool {
		return wall.Sub(time.UnixMicro(int64(e.number)).Add(now-e.sentAt+e.guessed)).Abs() <= agreeWithin
	}
	if lead <= MostLifetime && slices.ContainsFunc(b.senders, func(s *sender) bool { return s != b.own() && slices.ContainsFunc(s.entries, agrees) }) {
		b.date.mark = b.date.clock
	}
	return b.date.mark.Add(now)
}

// timeOff guesses how long ago a save was, from the time of day then and now, and the highest until then.
func timeOff(then, highest, wall time.Time) time.Duration {
	switch off := wall.Sub(then); {
	case !wire.Plausible(wall) || !wire.Plausible(highest):
		return 0
	case !wall.Before(highest):
		return wall.Sub(highest)
	case wire.Plausible(then) && off <= MostLifetime: // the clock is still behind, or was ahead at its highest
		return max(0, off)
	}
	return 0
}

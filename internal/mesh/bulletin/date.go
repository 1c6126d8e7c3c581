package bulletin

import (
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

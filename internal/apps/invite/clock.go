package invite

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

const (
	// leastStep of the time of day is saved, so that the next boot does not take it for time spent switched off.
	leastStep = 2 * time.Second
	// longestUnsaved is the most that a restart with no date adds to an open invitation's life.
	longestUnsaved = 10 * time.Minute
)

// Dates gives a time of day that goes by the clock of the node's log, for as long as it is kept. Friends correct that after a
// restart, as they do for mail. Its methods are those of [node.Node].
type Dates interface {
	SteadyDate(now time.Duration) time.Time
	KeepSteadyDate(now time.Duration, keep bool)
}

// A reading is one moment by the book's clock, which never steps, and by the time of day.
type reading struct{ Clock, Wall time.Time }

// resume returns the book's time once a boot has run for so long. As for mail, time spent switched off counts only if the date can be believed.
func (r reading) resume(wall time.Time, running time.Duration) time.Time {
	switch {
	case r.Clock.IsZero():
		return wall
	case wire.Plausible(r.Wall) && wire.Plausible(wall):
		return r.Clock.Add(min(max(running, wall.Sub(r.Wall)), swapLife+Life))
	}
	return r.Clock.Add(running)
}

// outdates reports whether a restart would go far wrong by the reading that is saved.
func (b *book) outdates(saved reading) bool {
	passed := b.Clock.Sub(saved.Clock)
	stepped := (b.Wall.Sub(saved.Wall) - passed).Abs() >= leastStep
	return b.count(func(t *talk) bool {
		return stepped || passed > max(leastStep, t.For/32) || t.open() && passed > longestUnsaved
	}) > 0
}

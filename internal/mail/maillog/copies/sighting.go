package copies

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/local"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A new era counts from when the log closed, since no younger letter can have been taken in another. A closed log takes no
// notes of package witness, so its state has the friends' clocks. One that stays on then times a restart in the catch-up.

// storeSightingsAfter spares a quick catch-up the write, and lets the friends of a slow one share it.
const storeSightingsAfter = time.Second / 2

// noteSighting takes an answer to the catch-up.
func (g *Guard) noteSighting(now time.Duration, f *friend, m *keeper.Message) {
	if g.catchUp.stage != asking {
		return
	}
	all := g.state.Sightings
	i := slices.IndexFunc(all, func(s local.Sighting) bool { return s.Friend == f.name })
	seen := local.Sighting{Friend: f.name, Life: m.Life, Clock: m.Clock, Closed: max(f.askedAt, f.leftAt) - g.closedAt, Latest: mark.Max(m.Highest, mark.Mark{Term: m.Term})}
	if i >= 0 && g.ownsHalf() && g.state.Term.Own(m.Term) { // the log has been open only half, and knows of all that
		seen.Latest = all[i].Latest
	}
	switch {
	case i < 0 && len(all) == local.MostSightings:
	case i < 0:
		g.state.Sightings = append(all, seen)
		g.disk.RestateBy(now + storeSightingsAfter)
	case all[i].Latest.Less(seen.Latest): // the log may have been open since, and this disk be an image
		g.forgetSightings(now)
	case all[i].Life != seen.Life:
		all[i] = seen
		g.disk.RestateBy(now + storeSightingsAfter)
	default:
		passed := seen.Clock - all[i].Clock
		g.closedAt = min(g.closedAt, now-all[i].Closed-passed+wire.Drift(passed))
	}
}

// forgetSightings leaves only the time that the node has counted itself.
func (g *Guard) forgetSightings(now time.Duration) {
	g.state.Sightings, g.closedAt, g.disk.Restate = nil, now-g.disk.Age(now), true
}

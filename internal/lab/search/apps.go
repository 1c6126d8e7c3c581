package search

import (
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/wire"
)

// appsTrial is the trial of another aim, with programs that call each node's applications.
func appsTrial(seed uint64) Trial {
	d := newDice(wire.Mix(seed + 1))
	aim := draw.OneOf(d, AtMail, AtMail, AtHistory, AtHistory, AtDisks, AtFriends)
	if seed >= firstHarshSeed && d.Chance(0.5) {
		aim = AtFlood
	}
	t := aimedTrial(seed, aim)
	t.Plots, t.Aim = append(t.Plots, "as "+t.Aim.String()), AtApps
	t.Apps, t.Shelter, t.Clients = true, nil, d.clientsOfApps()
	return t
}

// clientsOfApps keep cursors, since mail that they acknowledge can stay in the inbox for others.
func (d dice) clientsOfApps() scenario.Clients {
	return draw.OneOf(d, scenario.WithCursor, scenario.WithCursor, scenario.TwoReaders, scenario.NoClient)
}

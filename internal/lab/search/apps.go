package search

import (
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/wire"
)

// appsTrial is the trial of another aim, with programs that call each node's applications.
func appsTrial(seed uint64) Trial {
	d := newDice(wire.Mix(seed + 1))
	t := aimedTrial(seed, draw.OneOf(d, AtMail, AtMail, AtHistory, AtHistory, AtDisks, AtFriends))
	t.Plots, t.Aim = append(t.Plots, "as "+t.Aim.String()), AtApps
	t.Apps, t.Clients = true, d.clientsOfApps()
	return t
}

// clientsOfApps keep cursors, since mail that they acknowledge can stay in the inbox for others.
func (d dice) clientsOfApps() scenario.Clients {
	return draw.OneOf(d, scenario.WithCursor, scenario.WithCursor, scenario.TwoReaders, scenario.NoClient)
}

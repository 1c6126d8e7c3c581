package search

import (
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/wire"
)

// rolesTrial is the trial of another aim, with programs that write to a role. Their judge needs clients that read each entry once.
func rolesTrial(seed uint64) Trial {
	d := newDice(wire.Mix(seed + 2))
	t := aimedTrial(seed, draw.OneOf(d, AtFlood, AtFlood, AtMail, AtMail, AtHistory, AtDisks))
	quicken(t.Scenario) // the judge of other mail's delays does not know of their load
	t.Plots, t.Aim = append(t.Plots, "as "+t.Aim.String()), AtRoles
	t.Apps, t.Clients = false, scenario.WithCursor
	return t
}

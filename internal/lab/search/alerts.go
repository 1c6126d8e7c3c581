package search

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A node remembers sixteen alerts that nobody follows.
const mostAlerts = 12

// alertsTrial has alerts in the place of some letters, so that the faults are aimed at them too.
func alertsTrial(seed uint64) Trial {
	d := newDice(seed)
	t := Trial{Seed: seed, Aim: AtAlerts, Scenario: &scenario.Scenario{Towns: []string{""}}}
	t.Shape = d.graph(t.Scenario, mostMailNodes)
	quicken(t.Scenario)
	storm, episodes := d.Duration(shortestStorm, longestStorm), mailEpisodes
	if d.Chance(0.3) {
		episodes = diskEpisodes
		d.shrinkLimits(t.Scenario)
	}
	d.correspondence(t.Scenario, storm, d.Chance(0.2))
	t.Traffic = t.Traffic[:d.Count(1, len(t.Traffic))]
	d.alerts(t.Scenario)
	d.faults(t.Scenario, storm, episodes)
	d.aftermath(t.Scenario)
	t.Clients = draw.OneOf(d, scenario.WithCursor, scenario.NoCursor, scenario.TwoReaders, scenario.NoClient, scenario.Mixed)
	t.addCalls(d)
	return t
}

// alerts adds some, each near a letter of the same sender. A list may have the sender's own name.
func (d dice) alerts(s *scenario.Scenario) {
	letters := slices.Clone(s.Traffic)
	for i := range d.Count(1, mostAlerts) {
		row := draw.OneOf(d, letters...)
		row.At = max(0, row.At+draw.OneOf[time.Duration](d, -1, 0, 1)*d.Duration(ms, 5*time.Second))
		row.Alert, row.Urgent, row.Deadline = 1+i, d.Chance(0.3), d.deadline()
		if d.Chance(0.3) {
			row.CancelAfter = d.Duration(ms, resumeWithin)
		}
		if d.Chance(0.3) {
			row.RepeatAfter = d.Duration(ms, resumeWithin)
		}
		if row.Urgent {
			row.Bytes = min(row.Bytes, 1500)
		}
		for _, row.To = range d.Perm(len(s.Nodes))[:1+d.IntN(len(s.Nodes))] {
			s.Traffic = append(s.Traffic, row)
		}
	}
	scenario.SortRows(s.Traffic)
}

package search

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

var gentleEpisodes = []episode{(*planner).kill, (*planner).killAgain, (*planner).blackout, (*planner).pause, (*planner).cut, (*planner).split, (*planner).move}

// couriersTrial has the ends of some letters take turns to be on, under the faults of one of the other aims or under mild ones.
func couriersTrial(seed uint64) Trial {
	d := newDice(seed)
	t := Trial{Seed: seed, Aim: AtCouriers, Scenario: &scenario.Scenario{Towns: []string{""}}}
	for len(t.Nodes) < 3 {
		t.Nodes, t.Links = nil, nil
		t.Shape = d.graph(t.Scenario, mostMailNodes)
	}
	quicken(t.Scenario)
	storm := d.Duration(longestStorm, 4*longestStorm)
	d.correspondence(t.Scenario, storm, d.Chance(0.1))
	kept, asking := draw.OneOf(d, 0.1, 0.3, 1), draw.OneOf(d, 1, 1, 0.9, 0.5)
	t.Traffic = append(t.Traffic[:1], slices.DeleteFunc(t.Traffic[1:], func(scenario.Row) bool { return !d.Chance(kept) })...)
	for i := range t.Traffic {
		t.Traffic[i].Couriers = d.Chance(asking)
	}
	if d.Chance(0.4) {
		t.Nodes[d.IntN(len(t.Nodes))].Shelter = true
	}
	p := newPlanner(d, t.Scenario)
	for range d.Count(1, 2) {
		p.takeTurns(draw.OneOf(d, t.Traffic...), storm)
	}
	d.faults(t.Scenario, storm, draw.OneOf(d, gentleEpisodes, gentleEpisodes, networkEpisodes, mailEpisodes, mailEpisodes, diskEpisodes))
	d.aftermath(t.Scenario)
	t.vary(d)
	return t
}

// takeTurns has a row's ends never be on together, from just before it until the storm is over.
func (p *planner) takeTurns(row scenario.Row, storm time.Duration) {
	on, off, since := row.From, row.To, max(0, row.At-p.Within(time.Minute))
	for at, turns := row.At, 0; on != off && (at < storm || turns < 3); turns++ {
		stops := at + draw.OneOf(p.dice, p.Duration(5*time.Second, time.Minute), p.Duration(time.Minute, 2*time.Minute))
		at = stops + p.Duration(ms, time.Minute)
		p.restart(off, since, at)
		on, off, since = off, on, stops
	}
}

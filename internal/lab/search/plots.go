package search

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// historyTrial builds its faults around one plot that chance alone would seldom give, on a small graph with many ways
// round. A few faults that lose no disk come on top.
func historyTrial(seed uint64) Trial {
	d := newDice(seed)
	t := Trial{Seed: seed, Aim: AtHistory, Scenario: &scenario.Scenario{Towns: []string{""}}}
	for len(t.Links) < max(4, len(t.Nodes)) {
		t.Nodes, t.Links = nil, nil
		t.Shape = d.graph(t.Scenario, mostMailNodes)
	}
	quicken(t.Scenario)
	storm := d.Duration(shortestStorm, longestStorm)
	d.correspondence(t.Scenario, storm, d.Chance(0.3))
	p, row := newPlanner(d, t.Scenario), draw.OneOf(d, t.Traffic[:1+len(t.Traffic)*2/3]...)
	t.Clients = draw.OneOf(d, scenario.WithCursor, scenario.NoCursor, scenario.NoCursor, scenario.TwoReaders, scenario.NoClient, scenario.Mixed)
	if d.Chance(0.75) {
		p.fork(row)
	} else {
		p.loseInTurn(row)
	}
	for range d.Count(1, 6) - 1 {
		strike := draw.OneOf(d, (*planner).kill, (*planner).killAgain, (*planner).pause, (*planner).cut, (*planner).neglect, (*planner).fillDisk)
		strike(p, draw.OneOf(d, row.From, row.To, d.IntN(len(t.Nodes))), d.Within(storm))
	}
	p.finish()
	d.aftermath(t.Scenario)
	t.addCalls(d)
	return t
}

// fork has one end of a row work with some of its friends, and then on an image with only the others. The other end
// may hear nothing of the first branch, so that it has no sign to give.
func (p *planner) fork(row scenario.Row) {
	node, other := row.To, row.From
	if p.Chance(0.4) {
		node, other = other, node
	}
	copied := max(0, row.At-p.Duration(ms, 10*time.Second))
	killed := row.At + p.Duration(20*ms, 10*time.Second)
	back := killed + p.Duration(ms, 2*time.Second)
	joined := back + p.Duration(3*time.Second, time.Minute)
	second := draw.OneOf(p.dice, p.edges[node]...)
	for _, e := range p.edges[node] {
		if e == second && len(p.edges[node]) > 1 || p.Chance(0.2) {
			p.sever(e.Link, scenario.BothWays, max(0, copied-p.Within(5*time.Second)), killed)
		} else {
			p.sever(e.Link, scenario.BothWays, killed, joined+p.Within(3*time.Second))
		}
	}
	p.add(copied, scenario.Snapshot, node, plain)
	p.restart(node, killed, back, scenario.Fault{Action: scenario.RollbackImage})
	if other != node && p.Chance(0.6) {
		deaf := row.At + p.Duration(2*ms, 200*ms)
		p.restart(other, deaf, max(deaf, back)+p.Within(3*time.Second))
	}
	for range p.Count(1, 12) { // mail for the second branch
		r := row
		r.At, r.Bytes, r.Deadline = back+p.Within(joined-back), p.Count(4, 3000), p.deadline()
		if p.Chance(0.2) {
			r.From, r.To = node, node
		}
		p.Traffic = append(p.Traffic, r)
	}
	scenario.SortRows(p.Traffic)
}

// loseInTurn takes the disks of one end and of its friends one after another, with time for each to be made good. Mail
// waits meanwhile, unread or with its other end off, and none of it may be lost.
func (p *planner) loseInTurn(row scenario.Row) {
	node, at := draw.OneOf(p.dice, row.From, row.To), row.At+p.Duration(100*ms, 10*time.Second)
	first := at
	for range p.Count(2, 6) {
		back := at + p.Duration(ms, 2*time.Second)
		p.lose(draw.OneOf(p.dice, node, draw.OneOf(p.dice, p.edges[node]...).Friend), at, back)
		if p.Chance(0.3) { // the other copy must then do
			p.lose(draw.OneOf(p.dice, p.edges[node]...).Friend, at, back)
		}
		at = back + resumeWithin + p.Duration(5*time.Second, 40*time.Second)
	}
	p.add(max(0, row.At-p.Within(10*time.Second)), scenario.Neglect, row.To, plain)
	p.add(at, scenario.Attend, row.To, plain)
	isFriend := slices.ContainsFunc(p.edges[node], func(e scenario.Edge) bool { return e.Friend == row.To })
	if row.To != node && !isFriend {
		p.restart(row.To, max(0, first-p.Within(10*time.Second)), at)
	}
}

package search

import (
	"slices"
	"time"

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
	storm := d.duration(shortestStorm, longestStorm)
	d.correspondence(t.Scenario, storm, d.chance(0.3))
	p, row := newPlanner(d, t.Scenario), oneOf(d, t.Traffic[:1+len(t.Traffic)*2/3]...)
	t.Clients = oneOf(d, scenario.WithCursor, scenario.NoCursor, scenario.NoCursor, scenario.TwoReaders, scenario.NoClient, scenario.Mixed)
	if d.chance(0.75) {
		p.fork(row)
	} else {
		p.loseInTurn(row)
	}
	for range d.count(1, 6) - 1 {
		strike := oneOf(d, (*planner).kill, (*planner).killAgain, (*planner).pause, (*planner).cut, (*planner).neglect, (*planner).fillDisk)
		strike(p, oneOf(d, row.From, row.To, d.IntN(len(t.Nodes))), d.within(storm))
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
	if p.chance(0.4) {
		node, other = other, node
	}
	copied := max(0, row.At-p.duration(ms, 10*time.Second))
	killed := row.At + p.duration(20*ms, 10*time.Second)
	back := killed + p.duration(ms, 2*time.Second)
	joined := back + p.duration(3*time.Second, time.Minute)
	second := oneOf(p.dice, p.edges[node]...)
	for _, e := range p.edges[node] {
		if e == second && len(p.edges[node]) > 1 || p.chance(0.2) {
			p.sever(e.Link, scenario.BothWays, max(0, copied-p.within(5*time.Second)), killed)
		} else {
			p.sever(e.Link, scenario.BothWays, killed, joined+p.within(3*time.Second))
		}
	}
	p.add(copied, scenario.Snapshot, node, plain)
	p.restart(node, killed, back, scenario.Fault{Action: scenario.RollbackImage})
	if other != node && p.chance(0.6) {
		deaf := row.At + p.duration(2*ms, 200*ms)
		p.restart(other, deaf, max(deaf, back)+p.within(3*time.Second))
	}
	for range p.count(1, 12) { // mail for the second branch
		r := row
		r.At, r.Bytes, r.Deadline = back+p.within(joined-back), p.count(4, 3000), p.deadline()
		if p.chance(0.2) {
			r.From, r.To = node, node
		}
		p.Traffic = append(p.Traffic, r)
	}
	sortRows(p.Traffic)
}

// loseInTurn takes the disks of one end and of its friends one after another, with time for each to be made good. Mail
// waits meanwhile, unread or with its other end off, and none of it may be lost.
func (p *planner) loseInTurn(row scenario.Row) {
	node, at := oneOf(p.dice, row.From, row.To), row.At+p.duration(100*ms, 10*time.Second)
	first := at
	for range p.count(2, 6) {
		back := at + p.duration(ms, 2*time.Second)
		p.lose(oneOf(p.dice, node, oneOf(p.dice, p.edges[node]...).Friend), at, back)
		if p.chance(0.3) { // the other copy must then do
			p.lose(oneOf(p.dice, p.edges[node]...).Friend, at, back)
		}
		at = back + resumeWithin + p.duration(5*time.Second, 40*time.Second)
	}
	p.add(max(0, row.At-p.within(10*time.Second)), scenario.Neglect, row.To, plain)
	p.add(at, scenario.Attend, row.To, plain)
	isFriend := slices.ContainsFunc(p.edges[node], func(e scenario.Edge) bool { return e.Friend == row.To })
	if row.To != node && !isFriend {
		p.restart(row.To, max(0, first-p.within(10*time.Second)), at)
	}
}

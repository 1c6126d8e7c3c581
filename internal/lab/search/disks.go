package search

import (
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

var diskEpisodes = []episode{
	(*planner).spoilFriends, (*planner).spoilFriends, (*planner).loseBehindSpoiltFriends, (*planner).loseBehindSpoiltFriends,
	(*planner).fillAndCutOff, (*planner).kill, (*planner).blackout, (*planner).pause, (*planner).cut, (*planner).disturb, (*planner).neglect,
}

// disksTrial is a mailTrial in which friends can store little or nothing.
func disksTrial(seed uint64) Trial {
	d := newDice(seed)
	t := Trial{Seed: seed, Aim: AtDisks, Scenario: &scenario.Scenario{Towns: []string{""}}}
	t.Shape = d.graph(t.Scenario, mostMailNodes)
	quicken(t.Scenario)
	d.shrinkLimits(t.Scenario)
	storm := d.Duration(shortestStorm, longestStorm)
	d.correspondence(t.Scenario, storm, d.Chance(0.4))
	d.faults(t.Scenario, storm, diskEpisodes)
	d.aftermath(t.Scenario)
	t.Clients = draw.OneOf(d, scenario.WithCursor, scenario.NoCursor, scenario.TwoReaders, scenario.NoClient, scenario.Mixed)
	t.addCalls(d)
	return t
}

// spoil has a disk be full, read-only or hung between two times. A reboot may come with the mending.
func (p *planner) spoil(node int, from, to time.Duration) {
	if p.Chance(0.3) {
		p.add(from, scenario.FillDisk, node, plain)
		p.add(to, scenario.FreeDisk, node, plain)
		return
	}
	p.add(from, scenario.FailDisk, node, scenario.Detail{Hangs: p.Chance(0.4)})
	if to != scenario.Forever && p.Chance(0.5) {
		p.restart(node, to, to+p.Duration(ms, 2*time.Second))
	}
	p.add(to, scenario.MendDisk, node, plain)
}

func (p *planner) spoilFriends(node int, at time.Duration) {
	end := draw.OneOf(p.dice, p.end(at), at+p.Duration(resumeWithin, 3*time.Minute))
	for _, e := range p.edges[node] {
		p.spoil(e.Friend, max(0, at-p.Within(3*time.Second)), end)
	}
}

func (p *planner) loseBehindSpoiltFriends(node int, at time.Duration) {
	for _, e := range p.edges[node] {
		p.spoil(e.Friend, max(0, at-p.Within(40*time.Second)), at+p.Duration(ms, time.Minute))
	}
	p.lose(node, at, p.end(at))
}

// fillAndCutOff leaves a node to free its own room.
func (p *planner) fillAndCutOff(node int, at time.Duration) {
	p.neglect(node, at)
	p.fillDisk(node, at)
	end := p.end(at)
	for _, e := range p.edges[node] {
		p.sever(e.Link, scenario.BothWays, at+p.Within(time.Second), end)
	}
}

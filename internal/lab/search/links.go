package search

import (
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// mostLinksNodes is low, since a slow link makes a long run.
const mostLinksNodes = 20

var linkEpisodes = []episode{(*planner).slowDown, (*planner).fallBack, (*planner).restartAmongLatePackets, (*planner).cut, (*planner).kill}

// linksTrial has links whose ends differ on the rate, and that become far slower than they were measured to be. One
// may stay so. Its mail is often late for want of bytes or round trips, but none may be stuck.
func linksTrial(seed uint64) Trial {
	d := newDice(seed)
	t := Trial{Seed: seed, Aim: AtLinks, Scenario: &scenario.Scenario{Towns: []string{""}}}
	t.Shape = d.graph(t.Scenario, mostLinksNodes)
	uneven := draw.OneOf(d, 0.1, 0.3, 1)
	for i := range t.Links {
		if l := &t.Links[i]; d.Chance(uneven) {
			l.OnlyAKnowsRate, l.UnknownRate, l.KbitPerS = true, false, draw.OneOf(d, l.KbitPerS, l.KbitPerS, 16, 24)
		}
	}
	storm := d.Duration(shortestStorm, longestStorm)
	d.traffic(t.Scenario, storm)
	d.faults(t.Scenario, storm, linkEpisodes)
	d.aftermath(t.Scenario)
	for i := range t.Traffic {
		t.Traffic[i].Bytes = min(t.Traffic[i].Bytes, 2000)
	}
	if d.Chance(0.7) {
		p := newPlanner(d, t.Scenario)
		link := d.IntN(len(t.Links))
		air := draw.OneOf(d, p.longAir(link, 4*time.Second), p.thinAir(link))
		air.ForGood = true
		p.add(t.Faults[len(t.Faults)-1].At+d.Within(storm), scenario.Disturb, link, scenario.Detail{Air: air})
	}
	return t
}

func (p *planner) longAir(link int, longest time.Duration) scenario.Air {
	return scenario.Air{Delay: p.Duration(100*ms, longest), Loss: min(p.Links[link].Loss, 0.04)}
}

func (p *planner) thinAir(link int) scenario.Air {
	l := p.Links[link]
	return scenario.Air{Delay: l.Delay, Loss: min(l.Loss, 0.04), KbitPerS: draw.OneOf(p.dice, 2.4, 4, 8, 16), Buffer: p.Duration(time.Second, 30*time.Second)}
}

func (p *planner) spell(link int, air scenario.Air, from, to time.Duration) {
	p.add(from, scenario.Disturb, link, scenario.Detail{Air: air, Way: draw.OneOf(p.dice, scenario.BothWays, scenario.BothWays, scenario.FromA, scenario.FromB)})
	p.add(to, scenario.Calm, link, plain)
}

func (p *planner) slowDown(node int, at time.Duration) {
	link := p.linkAt(node)
	p.spell(link, p.longAir(link, 20*time.Second), at, p.end(at))
}

func (p *planner) fallBack(node int, at time.Duration) {
	link := p.linkAt(node)
	p.spell(link, p.thinAir(link), at, p.end(at))
}

// restartAmongLatePackets lets packets of one run of a node arrive during the handshakes of the next.
func (p *planner) restartAmongLatePackets(node int, at time.Duration) {
	link, hold := p.linkAt(node), p.Duration(100*ms, 4*time.Second)
	began := at
	for range p.Count(2, 6) {
		p.restart(node, at, at+ms)
		at += p.Duration(2*ms, hold)
	}
	p.spell(link, scenario.Air{Delay: p.Links[link].Delay, Loss: 0.2, Reorder: 0.6, Hold: hold}, began, at+hold)
}

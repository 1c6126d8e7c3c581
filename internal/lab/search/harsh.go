package search

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// Seeds from this one on draw harshPlots in floods, and are harshened in every aim. The lower ones keep what they stand for.
const firstHarshSeed = 3_000_000_000

// harshen adds faults that fit any trial whose owner does not edit its friends, and whose load is not at a limit.
func (t *Trial) harshen(d dice) {
	edits := slices.ContainsFunc(t.Faults, func(f scenario.Fault) bool { return f.Action.ChangesFriends() })
	if edits || t.Aim == AtLimits || t.Aim == AtLinks {
		return
	}
	if slices.ContainsFunc(t.Nodes, func(n scenario.Node) bool { return n.DiskSize == forgetfulDisk }) {
		t.followEveryOutcome()
	}
	p := newPlanner(d, t.Scenario)
	if d.Chance(0.3) && p.changeDates() {
		t.Plots = append(t.Plots, "other dates")
	}
	if d.Chance(0.4) {
		t.Plots = append(t.Plots, "failed syncs")
		for range d.Count(1, 6) {
			p.failSync(d.IntN(len(t.Traffic)-aftermathRows), t.Dead)
		}
	}
	scenario.SortFaults(t.Faults)
	t.Faults = possible(t.Scenario, t.Faults)
}

// followEveryOutcome lets the checker tell what a node has forgotten. Only a cursor gets every outcome in time. Those of programs
// it does not see, so no key is repeated beside them.
func (t *Trial) followEveryOutcome() {
	t.Clients = scenario.WithCursor
	for i := range t.Traffic {
		if t.Apps || t.Aim == AtRoles {
			t.Traffic[i].RepeatAfter = 0
		}
	}
}

func (d dice) otherDate() time.Duration {
	return d.Duration(2*time.Hour, 30*day) * draw.OneOf[time.Duration](d, -1, 1, 1)
}

// changeDates gives each machine that replaces a lost one another date. It reports whether there is any.
func (p *planner) changeDates() bool {
	before := len(p.Faults)
	for _, f := range p.Faults {
		if f.Action == scenario.Wipe {
			p.add(f.At, scenario.StepClock, f.Target, scenario.Detail{Step: p.otherDate()})
		}
	}
	return len(p.Faults) > before
}

// failSync has a sync fail or hang under a call about a row, or under what the call makes other nodes write. The client
// repeats the call meanwhile. A power cut then mostly takes what an answer from memory would have rested on.
func (p *planner) failSync(index int, dead []int) {
	row := &p.Traffic[index]
	node, at := draw.OneOf(p.dice, row.From, row.From, row.From, row.To, draw.OneOf(p.dice, p.edges[row.From]...).Friend), row.At
	if row.Alert != 0 || slices.Contains(dead, node) {
		return
	}
	if row.Insists = true; p.Chance(0.3) {
		row.CancelAfter = p.Duration(200*ms, 3*time.Second)
		at += row.CancelAfter
	}
	at = max(0, at+draw.OneOf(p.dice, -ms, -ms, p.Within(10*ms), p.Within(100*ms)))
	hangs, end := p.Chance(0.5), at+p.Duration(1500*ms, 12*time.Second)
	p.add(at, scenario.FailDisk, node, scenario.Detail{Hangs: hangs, Unseen: !hangs})
	if p.Chance(0.7) {
		p.add(end, scenario.Kill, node, scenario.Detail{PowerCut: true})
		p.add(end+p.Duration(ms, 2*time.Second), scenario.Start, node, plain)
	}
	p.add(end, scenario.MendDisk, node, plain)
}

package search

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/wire"
)

// rolesTrial is mostly the trial of another aim, with programs that write to a role. Their judge needs clients that read each entry once.
func rolesTrial(seed uint64) Trial {
	d := newDice(wire.Mix(seed + 2))
	if seed%3 == 0 {
		return shiftsTrial(seed, d)
	}
	if seed%5 == 2 || seed%5 == 4 {
		return turnoverTrial(seed, d)
	}
	t := aimedTrial(seed, draw.OneOf(d, AtFlood, AtFlood, AtMail, AtMail, AtHistory, AtDisks))
	quicken(t.Scenario) // the judge of other mail's delays does not know of their load
	t.Plots, t.Aim = append(t.Plots, "as "+t.Aim.String()), AtRoles
	t.Apps, t.Clients = false, scenario.WithCursor
	return t
}

// shiftsTrial has the members take turns to be on, while a sender loses history together with its friends. Only then can a
// letter go to one member, be forgotten, and be taken for new while another is on.
func shiftsTrial(seed uint64, d dice) Trial {
	t, sender := townWithMembers(seed, d, "shifts")
	p, storm := newPlanner(d, t.Scenario), d.Duration(time.Minute, 3*time.Minute)
	if seed%12 == 6 {
		t.Clients = scenario.NoCursor // a cursor would show the image
		p.imageBesideDarkFriends(sender, t.Members, storm)
	} else {
		for _, member := range t.Members {
			for at := d.Within(10 * time.Second); at < storm; at += d.Duration(5*time.Second, 30*time.Second) {
				back := at + d.Duration(5*time.Second, time.Minute)
				p.restart(member, at, back)
				at = back
			}
		}
		p.lossesWithFriends(sender, storm)
	}
	d.correspondence(t.Scenario, storm, false)
	p.finish()
	d.aftermath(t.Scenario)
	return t
}

// townWithMembers has a role of two or three nodes that are no friends of a sender.
func townWithMembers(seed uint64, d dice, plot string) (t Trial, sender int) {
	t = Trial{Seed: seed, Aim: AtRoles, Plots: []string{plot}, Clients: scenario.WithCursor, Scenario: &scenario.Scenario{Towns: []string{""}}}
	for len(t.Members) < 2 {
		t.Nodes, t.Links, t.Members = nil, nil, nil
		t.Shape = d.graph(t.Scenario, mostFloodNodes)
		sender = d.IntN(len(t.Nodes))
		for _, v := range d.Perm(len(t.Nodes)) {
			if v != sender && len(t.Members) < 3 && !slices.ContainsFunc(t.Edges()[sender], func(e scenario.Edge) bool { return e.Friend == v }) {
				t.Members = append(t.Members, v)
			}
		}
	}
	quicken(t.Scenario)
	return t, sender
}

// turnoverTrial changes and ends the role under mail, while its members are off, full or hung in turns, and a sender restarts.
func turnoverTrial(seed uint64, d dice) Trial {
	t, sender := townWithMembers(seed, d, "turnover")
	p, storm := newPlanner(d, t.Scenario), d.Duration(time.Minute, 3*time.Minute)
	t.Changes = d.Count(1, 8)
	for _, member := range t.Members {
		for at := d.Within(20 * time.Second); at < storm; at += d.Duration(time.Second, 30*time.Second) {
			back := at + d.Duration(5*time.Second, time.Minute)
			if d.Chance(0.5) {
				p.spoil(member, at, back)
			} else {
				p.restart(member, at, back)
			}
			at = back + 2*time.Second
		}
	}
	for range d.Count(1, 4) {
		at := d.Within(storm)
		p.restart(sender, at, at+d.Duration(ms, 20*time.Second))
	}
	if d.Chance(0.25) {
		p.lossesWithFriends(sender, storm)
	}
	d.correspondence(t.Scenario, storm, false)
	p.finish()
	d.aftermath(t.Scenario)
	return t
}

func (p *planner) lossesWithFriends(sender int, storm time.Duration) {
	for range p.Count(1, 3) {
		at, loss := p.Within(storm), draw.OneOf(p.dice, scenario.Wipe, scenario.Rollback, scenario.Rollback)
		before := max(0, at-p.Duration(time.Second, 40*time.Second))
		for _, e := range append([]scenario.Edge{{Friend: sender}}, p.edges[sender]...) {
			if e.Friend == sender || p.Chance(0.9) {
				p.add(before, scenario.Snapshot, e.Friend, plain)
				p.restart(e.Friend, at, at+p.Duration(ms, 5*time.Second), scenario.Fault{Action: loss})
			}
		}
	}
}

// imageBesideDarkFriends puts a sender back to an image that was made while all members were off. The first stays off meanwhile.
// So does every second friend, and the others are off after the restore. Only a later member can then show the image.
func (p *planner) imageBesideDarkFriends(sender int, members []int, storm time.Duration) {
	made := p.Duration(storm/2, storm)
	stopped := made + p.Duration(30*time.Second, time.Minute)
	restored := stopped + time.Minute
	p.add(made, scenario.Snapshot, sender, plain)
	p.restart(sender, stopped, restored, scenario.Fault{Action: scenario.RollbackImage})
	p.restart(members[0], 0, stopped)
	for _, member := range members[1:] {
		p.restart(member, made-25*time.Second, made+p.Within(20*time.Second))
	}
	first := p.IntN(2)
	for i, e := range p.edges[sender] {
		if i%2 == first {
			p.restart(e.Friend, made, stopped)
		} else {
			p.restart(e.Friend, stopped, restored+time.Minute)
		}
	}
}

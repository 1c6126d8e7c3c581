package search

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// friendsTrial has one end's owner add and remove friends, make backups and restore them, while mail flows. A few faults
// that lose no disk come on top.
func friendsTrial(seed uint64) Trial {
	d := newDice(seed)
	t := Trial{Seed: seed, Aim: AtFriends, Scenario: &scenario.Scenario{Towns: []string{""}}}
	for len(t.Nodes) < 3 {
		t.Nodes, t.Links = nil, nil
		t.Shape = d.graph(t.Scenario, mostMailNodes)
	}
	quicken(t.Scenario)
	storm := d.Duration(20*time.Second, 3*longestStorm)
	d.correspondence(t.Scenario, storm, d.Chance(0.15))
	if d.Chance(0.3) {
		d.alerts(t.Scenario)
	}
	row := draw.OneOf(d, t.Traffic...)
	o := newOwner(d, t.Scenario, draw.OneOf(d, row.From, row.To))
	steps := d.Count(3, 12)
	for at := d.Within(storm / 4); steps > 0; steps-- {
		at = draw.OneOf(d, (*owner).change, (*owner).change, (*owner).change, (*owner).backUp, (*owner).restore, (*owner).restore, (*owner).loseDisk)(o, at)
		at += draw.OneOf(d, d.Duration(ms, 5*time.Second), d.Within(storm/4), resumeWithin+d.Within(resumeWithin))
	}
	for range d.Count(1, 8) - 1 {
		strike := draw.OneOf(d, (*planner).kill, (*planner).killAgain, (*planner).blackout, (*planner).cut, (*planner).neglect, (*planner).fillDisk)
		strike(o.planner, draw.OneOf(d, row.From, row.To, d.IntN(len(t.Nodes))), draw.OneOf(d, o.Faults...).At+draw.OneOf[time.Duration](d, 0, 1)*d.Duration(ms, 10*time.Second))
	}
	if d.Chance(0.5) { // so that mail waits to be read
		last := slices.MaxFunc(o.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) }).At
		o.add(0, scenario.Neglect, row.To, plain)
		o.add(last, scenario.Attend, row.To, plain)
	}
	o.finish()
	d.aftermath(t.Scenario)
	t.Clients = draw.OneOf(d, scenario.WithCursor, scenario.NoCursor, scenario.TwoReaders, scenario.NoClient, scenario.Mixed)
	t.addCalls(d)
	return t
}

// An owner looks after one node. Each of its acts begins at a time, and returns when it is over.
type owner struct {
	*planner
	node            int
	friends, backup []scenario.Edge
}

// newOwner gives the node a link to each other, which it may take up later. Its first backup is from the start.
func newOwner(d dice, s *scenario.Scenario, node int) *owner {
	friends := s.Edges()[node]
	for v := range s.Nodes {
		if v != node && !slices.ContainsFunc(friends, func(e scenario.Edge) bool { return e.Friend == v }) {
			l := draw.OneOf(d, s.Links...)
			l.A, l.B, l.Later = node, v, true
			if d.Chance(0.5) {
				l.A, l.B = v, node
			}
			s.Links = append(s.Links, l)
		}
	}
	o := &owner{newPlanner(d, s), node, slices.Clone(friends), friends}
	o.add(0, scenario.Snapshot, node, plain)
	return o
}

// edit changes the settings of one end of a link.
func (o *owner) edit(at time.Duration, action scenario.Action, link, end int) {
	way := scenario.FromA
	if o.Links[link].B == end {
		way = scenario.FromB
	}
	o.add(at, action, link, scenario.Detail{Way: way})
}

// change adds a friend, or removes one that the network can do without. Either end may be the first to do so.
func (o *owner) change(at time.Duration) time.Duration {
	e, action := draw.OneOf(o.dice, o.edges[o.node]...), scenario.Befriend
	if i := slices.Index(o.friends, e); i < 0 {
		o.friends = append(o.friends, e)
	} else if rest := slices.Delete(slices.Clone(o.friends), i, i+1); o.joinsAll(rest) {
		o.friends, action = rest, scenario.Unfriend
	} else {
		return at
	}
	first, done := draw.OneOf(o.dice, o.node, e.Friend), at+o.Duration(ms, time.Minute)
	o.edit(at, action, e.Link, first)
	o.edit(done, action, e.Link, o.Links[e.Link].Other(first))
	return done
}

// joinsAll reports whether the node would reach every other with those friends.
func (o *owner) joinsAll(friends []scenario.Edge) bool {
	reached := []int{o.node}
	for i := 0; i < len(reached); i++ {
		edges := o.edges[reached[i]]
		if i == 0 {
			edges = friends
		}
		for _, e := range edges {
			if !slices.Contains(reached, e.Friend) {
				reached = append(reached, e.Friend)
			}
		}
	}
	return len(reached) == len(o.Nodes)
}

func (o *owner) backUp(at time.Duration) time.Duration {
	o.backup = slices.Clone(o.friends)
	return at
}

// restore starts the node on an empty disk with the friends of its last backup. The owner then puts those right.
func (o *owner) restore(at time.Duration) time.Duration {
	back := at + o.Duration(ms, 20*time.Second)
	o.restart(o.node, at, back, scenario.Fault{Action: scenario.Wipe, Detail: scenario.Detail{Backup: true}})
	done := back
	for _, e := range o.edges[o.node] {
		was, is := scenario.Unfriend, scenario.Befriend
		if slices.Contains(o.backup, e) == slices.Contains(o.friends, e) {
			continue
		}
		if slices.Contains(o.backup, e) {
			was, is = is, was
		}
		mended := back + o.Duration(ms, 2*time.Minute)
		o.edit(at, was, e.Link, o.node)
		o.edit(mended, is, e.Link, o.node)
		done = max(done, mended)
	}
	return done
}

// loseDisk strikes the node, or one that is or may become its friend. Settings are kept.
func (o *owner) loseDisk(at time.Duration) time.Duration {
	back := at + o.Duration(ms, 5*time.Second)
	o.lose(draw.OneOf(o.dice, o.node, draw.OneOf(o.dice, o.edges[o.node]...).Friend), at, back)
	return back
}

package search

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	mostTinyLetters = 30_000
	// A client with no cursor asks for each open letter at each change, so it is not given more than this many.
	mostPolledLetters = 1500
	// smallReserve is what a store keeps in reserve on a disk of 4 MiB.
	smallReserve = 512 << 10
)

// A plot adds faults and rows from a time on, around the two ends of a row.
type plot struct {
	name string
	draw func(p *planner, ends scenario.Row, at time.Duration)
}

var plots = []plot{
	{"large backlog", (*planner).largeBacklog},
	{"tiny letters", (*planner).tinyLetters},
	{"many boots", (*planner).manyBoots},
	{"months off", (*planner).monthsOff},
	{"clock set right", (*planner).clockSetRight},
	{"cancel beside a dark friend", (*planner).cancelBesideDarkFriend},
	{"old loss", (*planner).oldLoss},
	{"friend who returns", (*planner).friendWhoReturns},
	{"storm", (*planner).storm},
	{"fitful link", (*planner).fitfulLink}, // only ever last, so that no heavy mail meets its thin link
}

// limitsTrial plays one or two plots with a calm between them, on a few nodes whose limits are small enough for minutes
// to reach them. Some nodes die for good.
func limitsTrial(seed uint64) Trial {
	d := newDice(seed)
	t := Trial{Seed: seed, Aim: AtLimits, Scenario: &scenario.Scenario{Towns: []string{""}}}
	for len(t.Nodes) < 3 {
		t.Nodes, t.Links = nil, nil
		t.Shape = d.graph(t.Scenario, mostMailNodes)
	}
	quicken(t.Scenario)
	d.shrinkLimits(t.Scenario)
	first := d.Duration(shortestStorm, 20*time.Second)
	d.correspondence(t.Scenario, first, false)
	p, ends := newPlanner(d, t.Scenario), draw.OneOf(d, t.Traffic...)
	for ends.From == ends.To {
		ends = d.ends(t.Scenario)
	}
	at := d.Within(first)
	for _, choices := range draw.OneOf(d, [][]plot{plots}, [][]plot{plots[:len(plots)-1], plots}) {
		plot := draw.OneOf(d, choices...)
		t.Plots = append(t.Plots, plot.name)
		plot.draw(p, ends, at)
		p.finish()
		at = t.LastRow() + resumeWithin + d.Duration(time.Second, 2*time.Minute)
		if d.Chance(0.3) {
			ends.From, ends.To = ends.To, ends.From
		}
	}
	span := t.LastRow()
	for range draw.OneOf(d, 0, d.Count(1, 4)) {
		draw.OneOf(d, mailEpisodes...)(p, draw.OneOf(d, ends.From, ends.To, d.IntN(len(t.Nodes))), d.Within(span))
	}
	if d.Chance(0.25) {
		p.killFriendForGood(draw.OneOf(d, ends.From, ends.To), ends, d.Within(span))
	}
	p.finish()
	t.Dead = p.dead
	d.aftermath(t.Scenario)
	t.Clients = draw.OneOf(d, scenario.WithCursor, scenario.TwoReaders, scenario.NoClient)
	if len(t.Traffic) <= mostPolledLetters {
		t.Clients = draw.OneOf(d, t.Clients, t.Clients, scenario.NoCursor, scenario.Mixed)
		t.addCalls(d)
	}
	return t
}

// shrinkLimits gives some nodes little room for their friends' copies, and a small reserve.
func (d dice) shrinkLimits(s *scenario.Scenario) {
	small := draw.OneOf(d, 0, 0.3, 0.7, 1)
	for v := range s.Nodes {
		if d.Chance(small) {
			s.Nodes[v].CopyBytes, s.Nodes[v].ReserveBytes = int64(draw.OneOf(d, 1, 1, 2, 4))<<20, draw.OneOf[int64](d, smallReserve, smallReserve, 0)
		}
	}
}

// write adds that many rows between two ends, evenly over a span, and returns them.
func (p *planner) write(ends scenario.Row, count int, at, span time.Duration, bytes func() int) []scenario.Row {
	first := len(p.Traffic)
	for i := range count {
		when := at + (span * time.Duration(i) / time.Duration(count)).Truncate(time.Microsecond)
		p.Traffic = append(p.Traffic, scenario.Row{At: when, From: ends.From, To: ends.To, Bytes: bytes(), Deadline: day})
	}
	return p.Traffic[first:]
}

func (p *planner) tiny() int     { return p.Count(4, 20) }
func (p *planner) ordinary() int { return p.Count(4, 1500) }
func (p *planner) large() int    { return p.Count(scenario.MaxBody/2, scenario.MaxBody) }

// part keeps two ends from each other between two times.
func (p *planner) part(ends scenario.Row, from, to time.Duration) {
	if p.Chance(0.6) {
		p.restart(ends.To, from, to)
		return
	}
	for _, e := range p.edges[draw.OneOf(p.dice, ends.From, ends.To)] {
		p.sever(e.Link, scenario.BothWays, from, to)
	}
}

// bystander is a friend of a node that is neither of the ends.
func (p *planner) bystander(node int, ends scenario.Row) (e scenario.Edge, found bool) {
	others := slices.DeleteFunc(slices.Clone(p.edges[node]), func(e scenario.Edge) bool { return e.Friend == ends.From || e.Friend == ends.To })
	if len(others) == 0 {
		return e, false
	}
	return draw.OneOf(p.dice, others...), true
}

// killFriendForGood takes back every start of that friend from then on. Its links must not be all that the node has.
func (p *planner) killFriendForGood(node int, ends scenario.Row, at time.Duration) {
	if e, found := p.bystander(node, ends); found && len(p.edges[node]) > 1 {
		p.Faults = slices.DeleteFunc(p.Faults, func(f scenario.Fault) bool { return f.Action == scenario.Start && f.Target == e.Friend && f.At >= at })
		p.restart(e.Friend, at, scenario.Forever)
		p.dead = append(p.dead, e.Friend)
	}
}

// largeBacklog leaves more mail at one end than a small friend has room for. That end may then lose its disk.
func (p *planner) largeBacklog(ends scenario.Row, at time.Duration) {
	letters := p.Count(20, 120)
	span := time.Duration(letters) * p.Duration(250*ms, time.Second)
	p.write(ends, letters, at, span, p.large)
	node, end := ends.From, at+span+p.Duration(5*time.Second, time.Minute)
	if p.Chance(0.5) {
		p.part(ends, at, end)
	} else {
		node = ends.To
		p.add(at, scenario.Neglect, node, plain)
		p.add(end, scenario.Attend, node, plain)
	}
	switch struck := at + span + p.Within(5*time.Second); p.IntN(4) {
	case 0:
		p.kill(node, struck)
	case 1:
		p.lose(node, struck, struck+p.Duration(ms, 2*time.Second))
	case 2: // its files are moved to another card
		p.add(struck, scenario.Snapshot, node, plain)
		p.restart(node, struck, struck+time.Second, scenario.Fault{Action: scenario.Rollback})
	}
}

// tinyLetters fills what is counted by the letter: windows, indexes and remembered outcomes. They may all fail at once.
func (p *planner) tinyLetters(ends scenario.Row, at time.Duration) {
	letters := draw.OneOf(p.dice, mostTinyLetters, p.Count(1000, mostTinyLetters), p.Count(1000, mostTinyLetters))
	span := time.Duration(letters) * p.Duration(ms, 3*ms)
	rows := p.write(ends, letters, at, span, p.tiny)
	if p.Chance(0.75) {
		p.part(ends, at, at+span+p.Duration(3*time.Second, 20*time.Second))
	}
	if p.Chance(0.3) {
		for i := range rows[:p.Count(100, letters)] {
			rows[i].Deadline = 2 * time.Second
		}
	}
}

func (p *planner) manyBoots(ends scenario.Row, at time.Duration) {
	node := draw.OneOf(p.dice, ends.From, ends.To, draw.OneOf(p.dice, p.edges[ends.To]...).Friend)
	began, longest := at, p.Duration(200*ms, 4*time.Second)
	for range p.Count(100, 400) {
		back := at + p.Duration(ms, 200*ms)
		p.restart(node, at, back)
		at = back + p.Duration(5*ms, longest)
	}
	p.write(ends, p.Count(20, 400), began, at-began, p.ordinary)
}

// monthsOff has mail of every state at one end, or everywhere, for the time. A node sees that time only as the
// difference of two times of day, so the months are played as a step of its clock while it is off.
func (p *planner) monthsOff(ends scenario.Row, at time.Duration) {
	p.write(ends, p.Count(2, 30), at, 2*time.Second, p.ordinary)
	parted, off := at+p.Within(2*time.Second), at+p.Duration(2*time.Second, 20*time.Second)
	back := off + p.Duration(time.Second, 20*time.Second)
	for _, e := range p.edges[ends.From] { // letters may get out, and no receipt comes back
		p.sever(e.Link, draw.OneOf(p.dice, scenario.BothWays, p.toward(ends.From, e.Link)), parted, back+p.Within(10*time.Second))
	}
	step, everywhere := p.Duration(20*day, 200*day), p.Chance(0.3)
	sleeper := draw.OneOf(p.dice, ends.From, ends.From, ends.To)
	for v := range p.Nodes {
		if v == sleeper || everywhere {
			p.restart(v, off, back+p.Within(2*time.Second), scenario.Fault{Action: scenario.StepClock, Detail: scenario.Detail{Step: step}})
		}
	}
	p.write(ends, p.Count(1, 10), back, 20*time.Second, p.ordinary)
}

func (p *planner) toward(node, link int) scenario.Way {
	if p.Links[link].A == node {
		return scenario.FromB
	}
	return scenario.FromA
}

// clockSetRight boots an end with a clock that is weeks wrong, gives it mail, sets the clock right and restarts it.
func (p *planner) clockSetRight(ends scenario.Row, at time.Duration) {
	node, wrong := draw.OneOf(p.dice, ends.From, ends.From, ends.To), p.Duration(day, 400*day)*draw.OneOf[time.Duration](p.dice, -1, -1, 1)
	p.restart(node, at, at+time.Second, scenario.Fault{Action: scenario.StepClock, Detail: scenario.Detail{Step: wrong}})
	at += p.Duration(2*time.Second, 40*time.Second)
	set := at + p.Duration(8*time.Second, 40*time.Second)
	killed := set + p.Duration(100*ms, 30*time.Second)
	p.part(ends, at, killed+p.Duration(2*time.Second, 30*time.Second))
	rows, short := p.write(ends, p.Count(1, 10), at, 2*time.Second, p.ordinary), draw.OneOf(p.dice, 0.5, 1)
	for i := range rows {
		if p.Chance(short) {
			rows[i].Deadline = 3 * time.Second
		}
	}
	p.add(set, scenario.StepClock, node, scenario.Detail{Step: -wrong})
	p.restart(node, killed, killed+p.Duration(ms, 2*time.Second))
}

// fitfulLink hangs a line of three more nodes on the sender. Its middle link is thin, and is never up for as long as one
// large letter needs. Neither end of the letter is at that link, so no copy has to cross it.
func (p *planner) fitfulLink(ends scenario.Row, at time.Duration) {
	gate, thin := len(p.Nodes), len(p.Links)+1
	near, far := gate+1, gate+2
	for _, part := range []string{"gate-", "near-", "far-"} {
		p.Nodes = append(p.Nodes, scenario.Node{Name: part + p.Nodes[0].Name})
	}
	p.Links = append(p.Links,
		scenario.Link{A: ends.From, B: gate, Delay: ms, KbitPerS: 10_000},
		scenario.Link{A: gate, B: near, Delay: p.Duration(ms, 100*ms), KbitPerS: draw.OneOf(p.dice, 10, 12, 14)},
		scenario.Link{A: near, B: far, Delay: ms, KbitPerS: 10_000})
	*p = *newPlanner(p.dice, p.Scenario)
	ends.To = far
	if p.Chance(0.3) {
		ends.From, ends.To = ends.To, ends.From
	}
	p.write(ends, 1, at, 0, func() int { return scenario.MaxBody })
	p.write(ends, 1, at+time.Second, 0, p.tiny)
	for range p.Count(6, 10) {
		down := at + resumeWithin + p.Duration(time.Second, 8*time.Second)
		at = down + p.Duration(15*time.Second, 90*time.Second)
		p.sever(thin, scenario.BothWays, down, at)
	}
}

// cancelBesideDarkFriend fails one letter in a way that its destination cannot settle, and goes on writing.
func (p *planner) cancelBesideDarkFriend(ends scenario.Row, at time.Duration) {
	letters := p.Count(1000, mostTinyLetters/2)
	joined, span := at+p.Duration(4*time.Second, 10*time.Second), time.Duration(letters)*p.Duration(2*ms, 5*ms)
	if e, found := p.bystander(ends.To, ends); found {
		p.restart(e.Friend, at, joined+span+p.Duration(40*time.Second, 2*time.Minute))
	}
	p.part(ends, at, joined)
	if failed := &p.write(ends, 1, at+time.Second, 0, p.ordinary)[0]; p.Chance(0.5) {
		failed.Deadline = time.Second
	} else {
		failed.CancelAfter = p.Duration(ms, time.Second)
	}
	p.write(ends, letters, joined, span, p.tiny)
}

// oldLoss costs the destination some history, and later has letters wait for it while either end restarts.
func (p *planner) oldLoss(ends scenario.Row, at time.Duration) {
	back := at + p.Duration(ms, 2*time.Second)
	p.lose(ends.To, at, back)
	p.lose(draw.OneOf(p.dice, p.edges[ends.To]...).Friend, at, back)
	off := back + resumeWithin + p.Duration(time.Second, 3*time.Minute)
	on := off + p.Duration(5*time.Second, 4*time.Minute)
	p.part(ends, off, on)
	p.write(ends, p.Count(1, 10), off+p.Within(2*time.Second), 2*time.Second, p.ordinary)
	for range draw.OneOf(p.dice, 0, 1, 1, 2) {
		killed := off + 4*time.Second + p.Within(on-off-4*time.Second)
		p.restart(draw.OneOf(p.dice, ends.From, ends.From, ends.To), killed, killed+p.Duration(ms, 5*time.Second))
	}
}

// friendWhoReturns has an end give up a dead friend, who comes back. Later the end must rely on that friend.
func (p *planner) friendWhoReturns(ends scenario.Row, at time.Duration) {
	node := draw.OneOf(p.dice, ends.From, ends.To)
	e, back := draw.OneOf(p.dice, p.edges[node]...), at+p.Duration(ms, 2*time.Second)
	tired := back + p.Duration(100*ms, 20*time.Second)
	returned := tired + p.Duration(time.Second, time.Minute)
	p.restart(e.Friend, max(0, at-p.Within(2*time.Second)), returned)
	p.lose(node, at, back)
	p.Faults = append(p.Faults, scenario.Fault{At: tired, Action: scenario.GiveUp, Target: node, Link: e.Link})
	later := returned + p.Duration(70*time.Second, 2*time.Minute)
	p.write(ends, p.Count(5, 50), tired, later+time.Minute-tired, p.ordinary)
	p.add(tired, scenario.Neglect, ends.To, plain)
	p.add(later+time.Minute, scenario.Attend, ends.To, plain)
	lost := p.Chance(0.5)
	if lost {
		p.lose(node, later, later+time.Second)
	}
	for _, other := range p.edges[node] {
		if other != e && lost {
			p.lose(other.Friend, later, later+time.Second)
		} else if other != e {
			p.sever(other.Link, scenario.BothWays, later, later+time.Minute)
		}
	}
}

// storm is all that a trial aimed at mail has, with heavy traffic.
func (p *planner) storm(_ scenario.Row, at time.Duration) {
	part := scenario.Scenario{Nodes: p.Nodes, Links: p.Links}
	length := p.Duration(shortestStorm, longestStorm)
	p.correspondence(&part, length, true)
	p.faults(&part, length, mailEpisodes)
	for _, r := range part.Traffic {
		r.At += at
		p.Traffic = append(p.Traffic, r)
	}
	for _, f := range healed(&part, nil).Faults {
		f.At += at
		p.Faults = append(p.Faults, f)
	}
}

package check

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// A cut is offered more than it can take while a perfect queue in front of it would not be empty, provided that
// this queue grows, at some time, to take this long to drain. So one large message on a slow link is no overload.
const (
	backlogForRefusal = time.Second
	backlogForWaiting = 5 * time.Second
)

// On a link, a message costs its body, and this many bytes for each piece of up to pieceBytes.
const (
	pieceBytes    = 1000
	pieceOverhead = 200
)

func wireBytes(body int) int { return body + max(1, (body+pieceBytes-1)/pieceBytes)*pieceOverhead }

// maxCutSearches bounds the time spent on a run with very many late messages. Past it, only known cuts exempt.
const maxCutSearches = 100

// overload decides from the scenario alone whether a cut between two nodes was offered more than it could take.
// It tries the links of either end, those of either end's town, the narrowest cut between the two, and the links that
// lead into the destination's islands.
type overload struct {
	s        *scenario.Scenario
	edges    [][]scenario.Edge
	timeline *scenario.Timeline
	rowsOf   [][]int // sent or received by each node
	towns    [][]int
	spells   map[region][]spell
	narrow   []narrowCut
	searched map[[2]int]bool
}

// A region is a node or a town, with the direction in which traffic crosses its edge.
type region struct {
	index     int
	town, out bool
}

// A spell is a time in which a cut's queue was never empty.
type spell struct {
	scenario.Span
	peak time.Duration
}

type narrowCut struct {
	inside []bool
	names  []bool // only mail for these counts; nil for all
	spells []spell
}

func newOverload(s *scenario.Scenario, edges [][]scenario.Edge, t *scenario.Timeline) *overload {
	return &overload{s: s, edges: edges, timeline: t, spells: map[region][]spell{}, searched: map[[2]int]bool{}}
}

// exempts reports whether traffic between two nodes met an overloaded cut between two times.
func (o *overload) exempts(from, to int, first, last, backlog time.Duration) bool {
	if from == to {
		return false
	}
	meets := func(spells []spell) bool {
		return slices.ContainsFunc(spells, func(s spell) bool { return s.peak >= backlog && s.From <= last && s.To >= first })
	}
	regions := []region{{from, false, true}, {to, false, false}}
	if a, b := o.s.Nodes[from].Town, o.s.Nodes[to].Town; a != b {
		regions = append(regions, region{a, true, true}, region{b, true, false})
	}
	excuses := func(c narrowCut) bool { return c.inside[from] && !c.inside[to] && meets(c.spells) }
	if slices.ContainsFunc(regions, func(r region) bool { return meets(o.spellsOf(r)) }) || slices.ContainsFunc(o.narrow, excuses) {
		return true
	}
	if o.searched[[2]int{from, to}] || len(o.searched) == maxCutSearches {
		return false
	}
	o.searched[[2]int{from, to}] = true
	capacity := func(link int) float64 {
		if !o.timeline.Links[link].UpAt(last) {
			return 0
		}
		return goodput(o.s.Links[link])
	}
	// A name that is cut off lies outside every shore, but its mail does not come to the island's links.
	joined := spread(o.edges, to, func(e scenario.Edge) bool { return capacity(e.Link) > 0 })
	for _, shore := range o.shores(from, to, capacity) {
		o.addCut(shore, joined)
	}
	o.addCut(narrowest(o.edges, from, to, capacity), nil)
	return slices.ContainsFunc(o.narrow, excuses)
}

func (o *overload) addCut(inside, names []bool) {
	if slices.ContainsFunc(o.narrow, func(c narrowCut) bool { return slices.Equal(c.inside, inside) && slices.Equal(c.names, names) }) {
		return
	}
	var members []int
	for v, in := range inside {
		if in {
			members = append(members, v)
		}
	}
	o.narrow = append(o.narrow, narrowCut{inside, names, playQueue(o.loads(members, func(v int) bool { return inside[v] }, true, names))})
}

// shores returns the sender's side of the cut round each of the destination's islands. Many senders together can fill
// such a cut, although it is not the narrowest for any of them. An island is all that the destination reaches over
// links at least as fast as one of its own. The sender's side is only what it reaches without entering the island, so
// a flood that comes in from another side excuses nothing.
func (o *overload) shores(from, to int, capacity func(link int) float64) (sides [][]bool) {
	tried := map[int]bool{}
	for _, own := range o.edges[to] {
		rate := o.s.Links[own.Link].KbitPerS
		if tried[rate] {
			continue
		}
		tried[rate] = true
		island := spread(o.edges, to, func(e scenario.Edge) bool { return capacity(e.Link) > 0 && o.s.Links[e.Link].KbitPerS >= rate })
		if !island[from] {
			sides = append(sides, spread(o.edges, from, func(e scenario.Edge) bool { return capacity(e.Link) > 0 && !island[e.Friend] }))
		}
	}
	return sides
}

// spread marks the nodes that can be reached from one, over the edges that are open.
func spread(edges [][]scenario.Edge, from int, open func(scenario.Edge) bool) []bool {
	reached := make([]bool, len(edges))
	reached[from] = true
	for queue := []int{from}; len(queue) > 0; queue = queue[1:] {
		for _, e := range edges[queue[0]] {
			if !reached[e.Friend] && open(e) {
				reached[e.Friend], queue = true, append(queue, e.Friend)
			}
		}
	}
	return reached
}

func (o *overload) spellsOf(r region) []spell {
	if o.rowsOf == nil {
		o.rowsOf, o.towns = make([][]int, len(o.s.Nodes)), make([][]int, len(o.s.Towns))
		for row, t := range o.s.Traffic {
			o.rowsOf[t.From], o.rowsOf[t.To] = append(o.rowsOf[t.From], row), append(o.rowsOf[t.To], row)
		}
		for v, n := range o.s.Nodes {
			o.towns[n.Town] = append(o.towns[n.Town], v)
		}
	}
	spells, known := o.spells[r]
	switch {
	case known:
	case r.town:
		spells = playQueue(o.loads(o.towns[r.index], func(v int) bool { return o.s.Nodes[v].Town == r.index }, r.out, nil))
	default:
		spells = playQueue(o.loads([]int{r.index}, func(v int) bool { return v == r.index }, r.out, nil))
	}
	o.spells[r] = spells
	return spells
}

// goodput is the bytes a second that get through a link.
func goodput(l scenario.Link) float64 {
	if !l.Usable() {
		return 0
	}
	return bytesPerSecond(l) * (1 - l.Loss)
}

func bytesPerSecond(l scenario.Link) float64 { return float64(l.KbitPerS) * 1000 / 8 }

// A load is a change at a cut: bytes that are offered, or a change of its capacity.
type load struct {
	at              time.Duration
	bytes, capacity float64
}

func (o *overload) loads(members []int, inside func(int) bool, out bool, names []bool) (loads []load) {
	for _, v := range members {
		for _, e := range o.edges[v] {
			if rate := goodput(o.s.Links[e.Link]); !inside(e.Friend) {
				loads = append(loads, load{at: 0, capacity: rate})
				for _, outage := range o.timeline.Links[e.Link] {
					loads = append(loads, load{at: outage.From, capacity: -rate}, load{at: outage.To, capacity: rate})
				}
			}
		}
		for _, row := range o.rowsOf[v] {
			r := o.s.Traffic[row]
			if inside(r.From) == out && inside(r.To) != out && (names == nil || names[r.To]) && o.timeline.Nodes[r.From].UpAt(r.At) {
				loads = append(loads, load{at: r.At, bytes: float64(wireBytes(r.Bytes))})
			}
		}
	}
	slices.SortStableFunc(loads, func(a, b load) int { return cmp.Compare(a.at, b.at) })
	return append(loads, load{at: forever})
}

// playQueue plays the traffic that crosses a cut through a perfect queue. The queue holds resumeWithin of work at most,
// because senders refuse the rest. Mail that a closed cut strands counts only if it needs longer than that to cross.
func playQueue(loads []load) (spells []spell) {
	const closed = 1 // bytes a second, to allow for rounding in the sum
	var capacity, backlog, stranded float64
	var current spell
	end := func(at time.Duration) {
		if current.To, backlog = at, 0; current.peak >= backlogForRefusal {
			spells = append(spells, current)
		}
	}
	seconds := func(bytes float64) time.Duration { return time.Duration(bytes / capacity * float64(time.Second)) }
	for i := 0; loads[i].at != forever; {
		now, offered := loads[i].at, 0.0
		for ; loads[i].at == now; i++ {
			capacity, offered = capacity+loads[i].capacity, offered+loads[i].bytes
		}
		if capacity < closed {
			if stranded += offered + backlog; backlog > 0 {
				end(now)
			}
			continue
		}
		most := capacity * resumeWithin.Seconds()
		if stranded > most {
			offered += stranded
		}
		if backlog == 0 {
			current = spell{Span: scenario.Span{From: now}}
		}
		backlog, stranded = min(backlog+offered, most), 0
		current.peak = max(current.peak, seconds(backlog))
		if empty := now + seconds(backlog); empty <= loads[i].at {
			end(empty)
		} else {
			backlog -= capacity * (loads[i].at - now).Seconds()
		}
	}
	return spells
}

// narrowest finds the cut of least capacity between two nodes, and returns the side that from is on.
// It pushes flow along shortest paths until none is left (Edmonds and Karp).
func narrowest(edges [][]scenario.Edge, from, to int, capacity func(link int) float64) []bool {
	sent := map[[2]int]float64{} // by link and the node that sends
	room := func(v int, e scenario.Edge) float64 { return capacity(e.Link) - sent[[2]int{e.Link, v}] }
	reached, back := make([]bool, len(edges)), make([]scenario.Edge, len(edges))
	for {
		clear(reached)
		reached[from] = true
		for queue := []int{from}; len(queue) > 0 && !reached[to]; queue = queue[1:] {
			for _, e := range edges[queue[0]] {
				if !reached[e.Friend] && room(queue[0], e) > 0.01 {
					reached[e.Friend], back[e.Friend] = true, scenario.Edge{Friend: queue[0], Link: e.Link}
					queue = append(queue, e.Friend)
				}
			}
		}
		if !reached[to] {
			return reached
		}
		flow := float64(forever)
		for v := to; v != from; v = back[v].Friend {
			flow = min(flow, room(back[v].Friend, back[v]))
		}
		for v := to; v != from; v = back[v].Friend {
			sent[[2]int{back[v].Link, back[v].Friend}] += flow
			sent[[2]int{back[v].Link, v}] -= flow
		}
	}
}

package check

import (
	"cmp"
	"iter"
	"math"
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

// overload finds the cuts between two nodes, and plays the traffic through a perfect queue in front of each.
// It tries the links of either end, those of either end's town, those of each town that every way crosses, the narrowest
// cut between the two, and the links that lead into the destination's islands. A half-duplex medium on their way is a cut too.
type overload struct {
	s        *scenario.Scenario
	edges    [][]scenario.Edge
	timeline *scenario.Timeline
	rowsAt   func() [][]int // that each node sends or is sent
	towns    [][]int
	demands  func() []demand // of each row
	regions  map[region]queues
	narrow   []narrowCut
	shared   []sharedCut
	paths    func() *scenario.Paths
	searched map[[2]int]bool
}

// A region is a node or a town, with the direction in which traffic crosses its edge.
type region struct {
	index     int
	town, out bool
}

type narrowCut struct {
	inside []bool
	queues queues
}

func newOverload(s *scenario.Scenario, edges [][]scenario.Edge, t *scenario.Timeline, rowsAt func() [][]int, demands func() []demand, paths func() *scenario.Paths) *overload {
	return &overload{s: s, edges: edges, timeline: t, rowsAt: rowsAt, demands: demands, paths: paths, regions: map[region]queues{}, searched: map[[2]int]bool{}}
}

// known yields the queues at the cuts that are known to lie between two nodes.
func (o *overload) known(from, to int) iter.Seq[queues] {
	return func(yield func(queues) bool) {
		regions := []region{{from, false, true}, {to, false, false}}
		if a, b := o.s.Nodes[from].Town, o.s.Nodes[to].Town; a != b {
			regions = append(regions, region{a, true, true}, region{b, true, false})
		}
		for _, r := range regions {
			if from == to || !yield(o.queuesOf(r)) {
				return
			}
		}
		for _, c := range o.shared {
			if c.parts(from, to) && !yield(c.queues) {
				return
			}
		}
		for _, c := range o.narrow {
			if c.inside[from] && !c.inside[to] && !yield(c.queues) {
				return
			}
		}
	}
}

// search adds the cuts that lie between two nodes at a time to those that are known, and reports whether it did.
func (o *overload) search(from, to int, at time.Duration) bool {
	added := o.searchMedia(from, to, at)
	if from == to || o.searched[[2]int{from, to}] || len(o.searched) == maxCutSearches {
		return added
	}
	o.searched[[2]int{from, to}] = true
	capacities := make([]float64, len(o.s.Links))
	for link, l := range o.s.Links {
		if o.timeline.Links[link].UpAt(at) {
			capacities[link] = goodput(l)
		}
	}
	for _, inside := range append(slices.Concat(o.shores(from, to, capacities), o.passes(from, to, at, capacities)), narrowest(o.edges, from, to, capacities)) {
		o.addCut(inside)
	}
	return true
}

func (o *overload) addCut(inside []bool) {
	if slices.ContainsFunc(o.narrow, func(c narrowCut) bool { return slices.Equal(c.inside, inside) }) {
		return
	}
	var members, rows []int
	for v, in := range inside {
		if in {
			members = append(members, v)
		}
	}
	for row, r := range o.s.Traffic {
		if inside[r.From] && !inside[r.To] {
			rows = append(rows, row)
		}
	}
	o.narrow = append(o.narrow, narrowCut{inside, o.play(members, func(v int) bool { return inside[v] }, true, rows)})
}

// shores returns the sender's side of the cut round each of the destination's islands. Many senders together can fill
// such a cut, although it is not the narrowest for any of them. An island is all that the destination reaches over
// links at least as fast as one of its own. The sender's side is only what it reaches without entering the island, so
// a flood that comes in from another side excuses nothing.
func (o *overload) shores(from, to int, capacity []float64) (sides [][]bool) {
	tried := map[int]bool{}
	for _, own := range o.edges[to] {
		rate := o.s.Links[own.Link].KbitPerS
		if tried[rate] {
			continue
		}
		tried[rate] = true
		island := spread(o.edges, to, func(e scenario.Edge) bool { return capacity[e.Link] > 0 && o.s.Links[e.Link].KbitPerS >= rate })
		if !island[from] {
			sides = append(sides, spread(o.edges, from, func(e scenario.Edge) bool { return capacity[e.Link] > 0 && !island[e.Friend] }))
		}
	}
	return sides
}

// passes returns the sender's side of the cuts before and behind each town that every way between two nodes passes through.
func (o *overload) passes(from, to int, at time.Duration, capacity []float64) (sides [][]bool) {
	// Such a town is on any one path, which saves a search of the graph for each of the others.
	path, onPath := o.anyPath(from, to, at), map[int]bool{}
	for _, link := range path {
		for _, end := range o.s.Links[link].Ends() {
			onPath[o.s.Nodes[end].Town] = true
		}
	}
	for town := range o.s.Towns {
		if len(path) > 0 && !onPath[town] || town == o.s.Nodes[from].Town || town == o.s.Nodes[to].Town {
			continue
		}
		outside := func(e scenario.Edge) bool { return capacity[e.Link] > 0 && o.s.Nodes[e.Friend].Town != town }
		if before := spread(o.edges, from, outside); !before[to] {
			behind := spread(o.edges, to, outside)
			sides = append(sides, before, spread(o.edges, from, func(e scenario.Edge) bool { return capacity[e.Link] > 0 && !behind[e.Friend] }))
		}
	}
	return sides
}

// anyPath is the links of a path that is up at a time, or nothing.
func (o *overload) anyPath(from, to int, at time.Duration) []int {
	path, _ := o.paths().Shortest(from, to, at, func(*scenario.Link) time.Duration { return 1 })
	return path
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

func (o *overload) queuesOf(r region) queues {
	if q, known := o.regions[r]; known {
		return q
	}
	if o.towns == nil {
		o.towns = make([][]int, len(o.s.Towns))
		for v, n := range o.s.Nodes {
			o.towns[n.Town] = append(o.towns[n.Town], v)
		}
	}
	members, inside := []int{r.index}, func(v int) bool { return v == r.index }
	if r.town {
		members, inside = o.towns[r.index], func(v int) bool { return o.s.Nodes[v].Town == r.index }
	}
	var rows []int
	for _, v := range members {
		for _, row := range o.rowsAt()[v] {
			if t := o.s.Traffic[row]; inside(t.From) == r.out && inside(t.To) != r.out {
				rows = append(rows, row)
			}
		}
	}
	o.regions[r] = o.play(members, inside, r.out, rows)
	return o.regions[r]
}

// rowsByEnd lists the rows that each node sends or is sent.
func rowsByEnd(s *scenario.Scenario) [][]int {
	rows := make([][]int, len(s.Nodes))
	for row, r := range s.Traffic {
		if rows[r.From] = append(rows[r.From], row); r.To != r.From {
			rows[r.To] = append(rows[r.To], row)
		}
	}
	return rows
}

// goodput is the bytes a second that get through a link.
func goodput(l scenario.Link) float64 {
	if !l.Usable() {
		return 0
	}
	return bytesPerSecond(l) * (1 - l.Loss)
}

func bytesPerSecond(l scenario.Link) float64 { return float64(l.KbitPerS) * 1000 / 8 }

// narrowest finds the cut of least capacity between two nodes, and returns the side that from is on.
// It pushes flow along shortest paths until none is left, with one search for all paths of a length (Dinitz).
func narrowest(edges [][]scenario.Edge, from, to int, capacity []float64) []bool {
	const trickle = 0.01                   // counts as nothing
	sent := make([]float64, len(capacity)) // from the link's lower node to its higher
	way := func(v int, e scenario.Edge) float64 { return float64(cmp.Compare(e.Friend, v)) }
	room := func(v int, e scenario.Edge) float64 { return capacity[e.Link] - way(v, e)*sent[e.Link] }
	hops := make([]int32, len(edges)) // from 1; 0 for a node that is out of reach, or that can draw no more
	var draw func(v int, wanted float64) (got float64)
	draw = func(v int, wanted float64) (got float64) {
		if v == from {
			return wanted
		}
		for _, e := range edges[v] {
			if in := (scenario.Edge{Friend: v, Link: e.Link}); hops[e.Friend] == hops[v]-1 && room(e.Friend, in) > trickle {
				flow := draw(e.Friend, min(wanted-got, room(e.Friend, in)))
				sent[e.Link] -= way(v, e) * flow
				if got += flow; wanted-got <= trickle {
					return got
				}
			}
		}
		hops[v] = 0
		return got
	}
	for reached := make([]bool, len(edges)); ; draw(to, math.Inf(1)) {
		clear(reached)
		clear(hops)
		reached[from], hops[from] = true, 1
		for queue := []int{from}; len(queue) > 0 && !reached[to]; queue = queue[1:] {
			for _, e := range edges[queue[0]] {
				if !reached[e.Friend] && room(queue[0], e) > trickle {
					reached[e.Friend], hops[e.Friend] = true, hops[queue[0]]+1
					queue = append(queue, e.Friend)
				}
			}
		}
		if !reached[to] {
			return reached
		}
	}
}

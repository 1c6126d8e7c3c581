package survey

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	smallestTown = 10
	mostFriends  = 16
	nearest      = 12 // with geography, a node picks its friends from this many
	thinnest     = 10 // kbit/s
	fiberRate    = 20_000
)

// layouts give the town that each later town hangs on. A scattered land has no such tree: its towns are only labels.
var layouts = map[string]func(town int, d draw.Dice) (parent int){
	"chain": func(town int, _ draw.Dice) int { return town - 1 },
	"ring":  func(town int, _ draw.Dice) int { return town - 1 },
	"tree":  func(town int, d draw.Dice) int { return max(0, town-1-d.IntN(3)) },
	"star":  func(town int, d draw.Dice) int { return d.IntN(min(town, 2)) },
	"web":   func(town int, d draw.Dice) int { return d.IntN(town) },
}

// A land is a scenario under construction. Its nodes are numbered town by town, and from west to east in each.
type land struct {
	*scenario.Scenario
	plan    Plan
	people  [][]int // of each town
	core    [][]int // the same without the leaves
	parent  []int   // of each town but the first; nil in a scattered land
	bridges [][]int // from each town toward its parent, the narrowest first
	draw.Wiring
}

func newLand(p Plan) *land {
	l := &land{Scenario: &scenario.Scenario{}, plan: p, bridges: make([][]int, p.Towns)}
	l.Wiring = draw.NewWiring(l.Scenario, p.Nodes, mostFriends)
	d := draw.New(p.Seed, graphStream)
	l.found(d)
	if layouts[p.Layout] == nil {
		l.wire(slices.Concat(l.core...), d, l.uplink)
	} else {
		l.joinTowns(d)
		for _, core := range l.core {
			l.wire(core, d, l.radio)
		}
	}
	l.hangLeaves(d)
	return l
}

// found makes square towns of uneven size, in a row.
func (l *land) found(d draw.Dice) {
	sizes := slices.Repeat([]int{smallestTown}, l.plan.Towns)
	weights := draw.NewOdds(len(sizes), func(int) float64 { return d.Scaled(1, 10) })
	for range l.plan.Nodes - smallestTown*len(sizes) {
		sizes[d.Index(weights)]++
	}
	west := 0.0
	for town, size := range sizes {
		side := 0.15 * math.Sqrt(float64(size))
		var people, core []int
		for i := range size {
			v, x := len(l.Nodes), west+side*float64(i)/float64(size)
			l.Nodes = append(l.Nodes, scenario.Node{Name: fmt.Sprintf("t%d-%d", town, i), Town: town, X: draw.Thousandths(x), Y: draw.Thousandths(side * d.Float64())})
			people = append(people, v)
			if i < smallestTown || !d.Chance(l.plan.Leaves) {
				core = append(core, v)
			}
		}
		l.Towns, l.people, l.core = append(l.Towns, fmt.Sprintf("t%d", town)), append(l.people, people), append(l.core, core)
		west += side + 2
	}
}

// attach gives a node one more friend, the first of the candidates that will have it.
func (l *land) attach(v int, candidates []int, link scenario.Link) bool {
	return slices.ContainsFunc(candidates, func(u int) bool { return l.Befriend(v, u, link) })
}

// some draws a few of the nodes, enough that one of them has room for a friend.
func some(nodes []int, d draw.Dice) []int {
	drawn := make([]int, 4*nearest)
	for i := range drawn {
		drawn[i] = draw.OneOf(d, nodes...)
	}
	return drawn
}

func (l *land) link(kind scenario.Kind, rate int, least, most time.Duration, d draw.Dice) scenario.Link {
	return scenario.Link{Kind: kind, KbitPerS: rate, Delay: d.Duration(least, most), Loss: draw.Thousandths(l.plan.Loss * d.Float64() * d.Float64())}
}

func (l *land) radio(d draw.Dice) scenario.Link {
	return l.odd(l.link(scenario.Radio, l.plan.RadioRate*draw.OneOf(d, 1, 1, 4), 2*time.Millisecond, 12*time.Millisecond, d), d)
}

func (l *land) uplink(d draw.Dice) scenario.Link {
	return l.odd(l.link(scenario.Uplink, l.plan.RadioRate*draw.OneOf(d, 1, 4, 8), 5*time.Millisecond, l.plan.Longest, d), d)
}

func (l *land) odd(link scenario.Link, d draw.Dice) scenario.Link {
	if d.Chance(l.plan.Odd) {
		link.KbitPerS = thinRate(d)
	}
	if d.Chance(l.plan.Odd) {
		link.Delay = d.During(l.plan.Longest/2, l.plan.Longest)
	}
	return link
}

func thinRate(d draw.Dice) int { return int(d.Scaled(thinnest, 100)) }

// wire joins the nodes in one piece, by a link of the usual rate from each to an earlier one, and then gives each its friends.
func (l *land) wire(nodes []int, d draw.Dice, link func(draw.Dice) scenario.Link) {
	for i := 1; i < len(nodes); i++ {
		first := link(d)
		first.KbitPerS = max(first.KbitPerS, l.plan.RadioRate)
		l.attach(nodes[i], append(l.candidates(nodes[i], nodes[:i], 3, d), nodes[:i]...), first)
	}
	for _, v := range nodes {
		candidates := l.candidates(v, nodes, nearest, d)
		for range l.plan.Friends + d.IntN(3) - len(l.Friends[v]) {
			l.attach(v, candidates, link(d))
		}
	}
}

// candidates are a node's nearest among the others, in random order, or with no geography any of them.
func (l *land) candidates(v int, among []int, count int, d draw.Dice) []int {
	if !l.plan.Geography {
		return some(among, d)
	}
	distance := func(u int) float64 { return math.Hypot(l.Nodes[u].X-l.Nodes[v].X, l.Nodes[u].Y-l.Nodes[v].Y) }
	// Nodes are in order from west to east, so the nearest are within a few columns.
	at, _ := slices.BinarySearch(among, v)
	reach := 4 * int(math.Sqrt(float64(len(l.people[l.Nodes[v].Town]))))
	near := slices.Clone(among[max(0, at-reach):min(len(among), at+reach)])
	slices.SortStableFunc(near, func(a, b int) int { return cmp.Compare(distance(a), distance(b)) })
	near = near[:min(len(near), count)]
	d.Shuffle(len(near), func(i, j int) { near[i], near[j] = near[j], near[i] })
	return near
}

// joinTowns gives each town one to three bridges to its parent. A ring and a web have more, which close circles.
func (l *land) joinTowns(d draw.Dice) {
	l.parent = make([]int, l.plan.Towns)
	for town := 1; town < l.plan.Towns; town++ {
		l.parent[town] = layouts[l.plan.Layout](town, d)
		for range draw.OneOf(d, 1, 2, 2, 2, 3) {
			l.bridge(town, l.parent[town], d)
		}
		if l.plan.Layout == "web" && d.Chance(0.5) {
			l.bridge(town, d.IntN(town), d)
		}
	}
	if l.plan.Layout == "ring" {
		l.bridge(l.plan.Towns-1, 0, d)
	}
}

// bridge joins two towns, and gives each end two fibres into its town so that the bridge is the narrow place. fit sets its rate.
func (l *land) bridge(town, other int, d draw.Dice) {
	link := l.link(draw.OneOf(d, scenario.Radio, scenario.Uplink), thinnest, 2*time.Millisecond, l.plan.Longest, d)
	if !slices.ContainsFunc(some(l.core[town], d), func(v int) bool { return l.attach(v, some(l.core[other], d), link) }) {
		return
	}
	l.bridges[town] = append(l.bridges[town], len(l.Links)-1)
	made := l.Links[len(l.Links)-1]
	for _, end := range []int{made.A, made.B} {
		for range 2 {
			l.attach(end, some(l.core[l.Nodes[end].Town], d), scenario.Link{Kind: scenario.Fiber, KbitPerS: fiberRate, Delay: 2 * time.Millisecond})
		}
	}
}

func (l *land) hangLeaves(d draw.Dice) {
	for town, people := range l.people {
		for _, v := range people {
			if _, inCore := slices.BinarySearch(l.core[town], v); inCore {
				continue
			}
			for range 1 + d.IntN(2) {
				link := l.radio(d)
				link.KbitPerS = thinRate(d)
				l.attach(v, append(l.candidates(v, l.core[town], nearest, d), l.core[town]...), link)
			}
		}
	}
}

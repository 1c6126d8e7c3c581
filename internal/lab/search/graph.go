package search

import (
	"fmt"
	"math"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	mostNodes = 40
	// A clique's cost grows as the cube of its size.
	largestClique = 9
)

// A shape joins n nodes into one piece.
type shape struct {
	name string
	lay  func(d dice, n int, join draw.Join)
}

var shapes = []shape{
	{"line", func(_ dice, n int, join draw.Join) { draw.Line(n, join) }},
	{"ring", func(_ dice, n int, join draw.Join) { draw.Ring(n, join) }},
	{"star", func(_ dice, n int, join draw.Join) { draw.Star(n, join) }},
	{"tree", dice.Tree},
	{"grid", func(d dice, n int, join draw.Join) { draw.Grid(n, 2+d.IntN(int(math.Sqrt(float64(n)))), join) }},
	{"clique", func(_ dice, n int, join draw.Join) { draw.Clique(0, n, join) }},
	{"barbell", func(d dice, n int, join draw.Join) {
		bell := min(largestClique-2, max(1, n/2-d.IntN(3)))
		draw.Clique(0, bell, join)
		draw.Clique(n-bell, n, join)
		draw.Line(n, join)
	}},
	{"random graph", func(d dice, n int, join draw.Join) {
		d.Tree(n, join)
		for range d.Count(1, 2*n) {
			join(d.IntN(n), d.IntN(n))
		}
	}},
}

// graph gives a scenario its nodes and links, and returns the name of their shape.
func (d dice) graph(s *scenario.Scenario, most int) string {
	shape, n := draw.OneOf(d, shapes...), d.Count(2, most)
	if shape.name == "clique" {
		n = d.Count(3, min(most, largestClique))
	}
	// Who leads a handshake and who becomes a landmark follow from the names, so they differ from seed to seed.
	family := d.IntN(1 << 16)
	for v := range n {
		s.Nodes = append(s.Nodes, scenario.Node{Name: fmt.Sprintf("n%d-%04x", v, family)})
	}
	// Most of a network's links are of a few makes.
	makes := make([]scenario.Link, d.Count(1, 6))
	for i := range makes {
		makes[i] = d.link(0.15)
	}
	odd, oneSided := draw.OneOf(d, 0, 0.1, 0.3), draw.OneOf(d, 0, 0, 0.2, 1)
	joined := map[[2]int]bool{}
	shape.lay(d, n, func(a, b int) {
		pair := [2]int{min(a, b), max(a, b)}
		if a == b || joined[pair] {
			return
		}
		joined[pair] = true
		l := draw.OneOf(d, makes...)
		if d.Chance(odd) {
			l = d.link(scenario.MaxPathLoss)
		}
		if d.Chance(0.5) {
			a, b = b, a
		}
		l.A, l.B, l.OnlyADials = a, b, d.Chance(oneSided)
		s.Links = append(s.Links, l)
	})
	return shape.name
}

func (d dice) link(worstLoss float64) scenario.Link {
	l := scenario.Link{
		Delay:       d.Duration(200*time.Microsecond, 40*time.Millisecond),
		KbitPerS:    draw.OneOf(d, 64, 128, 250, 250, 1000, 2000, 10_000, 100_000),
		Loss:        draw.OneOf(d, 0, 0.01, 0.04, math.Round(100*worstLoss*d.Float64())/100, worstLoss),
		UnknownRate: d.Chance(0.2),
	}
	if d.Chance(0.08) {
		l.Kind, l.Delay = scenario.Uplink, d.Duration(40*time.Millisecond, 300*time.Millisecond)
	}
	return l
}

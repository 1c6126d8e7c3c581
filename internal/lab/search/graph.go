package search

import (
	"fmt"
	"math"
	"time"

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
	draw func(d dice, n int, join func(a, b int))
}

var shapes = []shape{
	{"line", line},
	{"ring", func(d dice, n int, join func(a, b int)) {
		line(d, n, join)
		join(n-1, 0)
	}},
	{"star", func(_ dice, n int, join func(a, b int)) {
		for v := 1; v < n; v++ {
			join(0, v)
		}
	}},
	{"tree", tree},
	{"grid", func(d dice, n int, join func(a, b int)) {
		width := 2 + d.IntN(int(math.Sqrt(float64(n))))
		for v := 1; v < n; v++ {
			if v%width > 0 {
				join(v-1, v)
			}
			if v >= width {
				join(v-width, v)
			}
		}
	}},
	{"clique", func(_ dice, n int, join func(a, b int)) { clique(0, n, join) }},
	{"barbell", func(d dice, n int, join func(a, b int)) {
		bell := min(largestClique-2, max(1, n/2-d.IntN(3)))
		clique(0, bell, join)
		clique(n-bell, n, join)
		line(d, n, join)
	}},
	{"random graph", func(d dice, n int, join func(a, b int)) {
		tree(d, n, join)
		for range d.count(1, 2*n) {
			join(d.IntN(n), d.IntN(n))
		}
	}},
}

func line(_ dice, n int, join func(a, b int)) {
	for v := 1; v < n; v++ {
		join(v-1, v)
	}
}

func tree(d dice, n int, join func(a, b int)) {
	for v := 1; v < n; v++ {
		join(d.IntN(v), v)
	}
}

func clique(first, end int, join func(a, b int)) {
	for a := first; a < end; a++ {
		for b := first; b < a; b++ {
			join(b, a)
		}
	}
}

// graph gives a scenario its nodes and links, and returns the name of their shape.
func (d dice) graph(s *scenario.Scenario, most int) string {
	shape, n := oneOf(d, shapes...), d.count(2, most)
	if shape.name == "clique" {
		n = d.count(3, min(most, largestClique))
	}
	// Who leads a handshake and who becomes a landmark follow from the names, so they differ from seed to seed.
	family := d.IntN(1 << 16)
	for v := range n {
		s.Nodes = append(s.Nodes, scenario.Node{Name: fmt.Sprintf("n%d-%04x", v, family)})
	}
	// Most of a network's links are of a few makes.
	makes := make([]scenario.Link, d.count(1, 6))
	for i := range makes {
		makes[i] = d.link(0.15)
	}
	odd, oneSided := oneOf(d, 0, 0.1, 0.3), oneOf(d, 0, 0, 0.2, 1)
	joined := map[[2]int]bool{}
	shape.draw(d, n, func(a, b int) {
		pair := [2]int{min(a, b), max(a, b)}
		if a == b || joined[pair] {
			return
		}
		joined[pair] = true
		l := oneOf(d, makes...)
		if d.chance(odd) {
			l = d.link(scenario.MaxPathLoss)
		}
		if d.chance(0.5) {
			a, b = b, a
		}
		l.A, l.B, l.OnlyADials = a, b, d.chance(oneSided)
		s.Links = append(s.Links, l)
	})
	return shape.name
}

func (d dice) link(worstLoss float64) scenario.Link {
	l := scenario.Link{
		Delay:       d.duration(200*time.Microsecond, 40*time.Millisecond),
		KbitPerS:    oneOf(d, 64, 128, 250, 250, 1000, 2000, 10_000, 100_000),
		Loss:        oneOf(d, 0, 0.01, 0.04, math.Round(100*worstLoss*d.Float64())/100, worstLoss),
		UnknownRate: d.chance(0.2),
	}
	if d.chance(0.08) {
		l.Kind, l.Delay = scenario.Uplink, d.duration(40*time.Millisecond, 300*time.Millisecond)
	}
	return l
}

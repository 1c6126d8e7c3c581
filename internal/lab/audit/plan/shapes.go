package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"harborline.example/voltmesh/internal/lab/audit/record"
	"harborline.example/voltmesh/internal/lab/draw"
)

func name(i int) string { return fmt.Sprint("n", i) }

// link makes two nodes friends, unless they are already.
func (p *planner) link(a, b string, kbitS int) {
	if a == b || slices.Contains(p.friends[a], b) {
		return
	}
	for _, node := range []string{a, b} {
		if len(p.friends[node]) == 0 {
			p.nodes = append(p.nodes, node)
		}
	}
	p.friends[a], p.friends[b] = append(p.friends[a], b), append(p.friends[b], a)
	p.Links = append(p.Links, record.Link{A: a, B: b, DelayMs: 2 + p.IntN(10), KbitS: kbitS, Loss: float64(p.IntN(40)) / 1000})
}

// ring is 32 nodes in a circle, and a tail of 8.
func (p *planner) ring() {
	draw.Ring(32, func(a, b int) { p.link(name(a), name(b), 4000) })
	for i := 32; i < 40; i++ {
		p.link(name(i-1), name(i), 2000)
	}
	p.Busy = name(p.IntN(32))
}

// grid is a square.
func (p *planner) grid(side int) {
	draw.Grid(side*side, side, func(a, b int) { p.link(name(a), name(b), draw.OneOf(p, 500, 1000, 2000)) })
	p.Busy = name(side*side/2 + p.IntN(3) - 1)
}

// hubs is six hubs that all know each other. Each has nine leaves, and a third of those know a second hub.
func (p *planner) hubs() {
	const hubs = 6
	draw.Clique(0, hubs, func(a, b int) { p.link(name(a), name(b), 20_000) })
	for leaf := hubs; leaf < 60; leaf++ {
		if p.link(name(leaf%hubs), name(leaf), 1000); p.IntN(3) == 0 {
			p.link(name(p.IntN(hubs)), name(leaf), 1000)
		}
	}
	p.Busy = name(p.IntN(hubs))
}

// coast is 180 nodes on a strip, each with its nearest as friends and one further off. Most links are slow radios.
// The busy name has nine links of 250 kbit/s and one of 1,000.
func (p *planner) coast() {
	const nodes = 180
	rate := func() int { return draw.OneOf(p, 250, 250, 250, 250, 250, 250, 1000, 1000, 1000, 20_000) }
	x, y := make([]float64, nodes), make([]float64, nodes)
	for i := range nodes {
		x[i], y[i] = 3*float64(i)/nodes, p.Float64()
	}
	nearest := func(i int) []int {
		order, far := p.Perm(nodes), func(j int) float64 { return math.Hypot(x[i]-x[j], y[i]-y[j]) }
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(far(a), far(b)) })
		return order[1:]
	}
	for i := range nodes {
		near := nearest(i)
		for _, j := range append(near[:5:5], near[p.IntN(60)], max(0, i-1)) {
			p.link(name(i), name(j), rate())
		}
	}
	p.Busy = "busy"
	for i, j := range nearest(nodes/3 + p.IntN(nodes/3))[:10] {
		p.link(p.Busy, name(j), []int{1000, 250}[min(i, 1)])
	}
}

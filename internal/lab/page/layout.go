package page

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/spatial/r2"
	"gonum.org/v1/gonum/stat"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// places returns where the nodes stand, and whether the scenario says so. A node with no place is at the origin,
// so if several are there, the whole graph is laid out.
func places(s *scenario.Scenario) (at []r2.Vec, given bool) {
	unplaced := 0
	for _, n := range s.Nodes {
		if at = append(at, r2.Vec{X: n.X, Y: n.Y}); n.X == 0 && n.Y == 0 {
			unplaced++
		}
	}
	if unplaced > 1 {
		return layOut(s.Edges()), false
	}
	return at, true
}

// layOut counts each node's hops to a few that are far apart, and keeps the two directions in which those counts vary
// most (Harel and Koren's high-dimensional embedding). A unit is about a hop.
func layOut(edges [][]scenario.Edge) []r2.Vec {
	const mostPivots = 24
	nodes := len(edges)
	pivots := min(nodes, mostPivots)
	counts, nearest := mat.NewDense(nodes, pivots, nil), slices.Repeat([]float64{math.Inf(1)}, nodes)
	for p := range pivots {
		hops := hopsFrom(edges, slices.Index(nearest, slices.Max(nearest)))
		for v, h := range hops {
			counts.Set(v, p, h/math.Sqrt(float64(pivots)))
			nearest[v] = min(nearest[v], h)
		}
	}
	var components stat.PC
	var axes mat.Dense
	flat := mat.NewDense(nodes, 2, nil)
	if components.PrincipalComponents(counts, nil) {
		components.VectorsTo(&axes)
		flat.Mul(counts, axes.Slice(0, pivots, 0, 2))
	}
	at, dice := make([]r2.Vec, nodes), rand.New(rand.NewPCG(1, 1))
	for v := range at { // a little noise parts the nodes whose counts are equal
		at[v] = r2.Vec{X: flat.At(v, 0) + dice.Float64()/3, Y: flat.At(v, 1) + dice.Float64()/3}
	}
	return at
}

// hopsFrom puts the nodes that no path reaches one hop beyond the farthest.
func hopsFrom(edges [][]scenario.Edge, from int) []float64 {
	hops := slices.Repeat([]float64{-1}, len(edges))
	hops[from] = 0
	for queue := []int{from}; len(queue) > 0; queue = queue[1:] {
		for _, e := range edges[queue[0]] {
			if hops[e.Friend] < 0 {
				hops[e.Friend], queue = hops[queue[0]]+1, append(queue, e.Friend)
			}
		}
	}
	beyond := slices.Max(hops) + 1
	for v, h := range hops {
		if h < 0 {
			hops[v] = beyond
		}
	}
	return hops
}

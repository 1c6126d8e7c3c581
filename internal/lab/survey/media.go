package survey

import (
	"math"
	"slices"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	// A medium has at least this many kbit/s for each link that its nodes have. Idle links then take under a third of it.
	leastShare  = 1.5
	uplinkShare = 0.05 // of the nodes
)

// addMedia puts a street of each town on one radio channel, and some other homes behind slow uplinks. Nobody knows the
// rates of their links. The ends of bridges are left out, since the cuts have been fitted to the load.
func (l *land) addMedia(d draw.Dice) {
	edges, onBridge := l.Edges(), map[int]bool{}
	for _, bridge := range slices.Concat(l.bridges...) {
		onBridge[l.Links[bridge].A], onBridge[l.Links[bridge].B] = true, true
	}
	add := func(nodes ...int) {
		ends := 0
		for _, v := range nodes {
			for _, e := range edges[v] {
				l.Links[e.Link].UnknownRate, ends = true, ends+1
			}
		}
		rate := max(64, float64(ends)*leastShare) * max(1, l.plan.Load) * d.Scaled(1, 4)
		l.Media = append(l.Media, scenario.Medium{Nodes: nodes, KbitPerS: math.Trunc(rate), Queue: draw.OneOf(d, 50, 1000, 1000)})
	}
	for _, people := range l.people {
		homes := slices.DeleteFunc(slices.Clone(people), func(v int) bool { return onBridge[v] })
		street := min(len(homes), 4+d.IntN(13))
		if street > 0 {
			add(homes[:street]...)
		}
		for _, v := range homes[street:] {
			if d.Chance(uplinkShare) {
				add(v)
			}
		}
	}
}

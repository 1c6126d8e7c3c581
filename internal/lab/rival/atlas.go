package rival

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// An atlas finds the path of least cost, afresh for each packet, by A* search. Its estimate is the least delay
// with every link up and no prices. Cuts and prices only add to that, so the search is exact, and it is short
// because it strays only as far as they force it to.
type atlas struct {
	*graph
	least [][]uint16 // by destination and then node, in steps, rounded down and capped

	search   uint32
	marks    []mark
	frontier agenda[int32]
}

// A mark is what a search knows of a node.
type mark struct {
	search uint32
	by     int32 // the last arc of the best way so far
	cost   time.Duration
}

const step = 100 * time.Microsecond

func newAtlas(g *graph) *atlas {
	n, workers := len(g.s.Nodes), runtime.GOMAXPROCS(0)
	t := &atlas{graph: g, least: make([][]uint16, n), marks: make([]mark, n)}
	var group sync.WaitGroup
	for w := range workers {
		group.Go(func() {
			buckets := make([][]int32, math.MaxUint16)
			for v := w; v < n; v += workers {
				t.least[v] = g.stepsFrom(v, buckets)
			}
		})
	}
	group.Wait()
	return t
}

// stepsFrom is Dijkstra's search with a bucket for each distance. It leaves the buckets empty.
func (g *graph) stepsFrom(origin int, buckets [][]int32) []uint16 {
	steps := slices.Repeat([]uint16{math.MaxUint16}, len(g.s.Nodes))
	steps[origin], buckets[0] = 0, append(buckets[0], int32(origin))
	for d, farthest := 0, 0; d <= farthest; d++ {
		for i := 0; i < len(buckets[d]); i++ {
			if v := buckets[d][i]; int(steps[v]) == d {
				for _, a := range g.arcsOf(int(v)) {
					if next := d + int(a.cost/step); next < int(steps[a.to]) && a.up {
						steps[a.to], buckets[next], farthest = uint16(next), append(buckets[next], a.to), max(farthest, next)
					}
				}
			}
		}
		buckets[d] = buckets[d][:0]
	}
	return steps
}

func (t *atlas) path(from, to int) []int32 {
	least := t.least[to]
	estimate := func(v int32) time.Duration { return t.marks[v].cost + time.Duration(least[v])*step }
	t.search++
	t.marks[from], t.frontier = mark{search: t.search}, t.frontier[:0]
	for v := int32(from); int(v) != to; {
		for i := t.first[v]; i < t.first[v+1]; i++ {
			a := &t.arcs[i]
			if m, cost := &t.marks[a.to], t.marks[v].cost+a.cost; a.up && (m.search != t.search || cost < m.cost) {
				*m = mark{t.search, i, cost}
				t.frontier.push(estimate(a.to), a.to)
			}
		}
		next := t.frontier.pop()
		for next.key > estimate(next.item) { // a better way has been found since
			next = t.frontier.pop()
		}
		v = next.item
	}
	path := make([]int32, 0, 16)
	for v := to; v != from; v = int(t.arcs[t.arcs[t.marks[v].by].back].to) {
		path = append(path, t.marks[v].by)
	}
	slices.Reverse(path)
	return path
}

func (t *atlas) changed(int) {}

// stateBytes is an ID and a next hop for each destination. The map that they are worked out from is not counted.
func (t *atlas) stateBytes(int) int { return len(t.s.Nodes) * (wire.IDSize + 1) }

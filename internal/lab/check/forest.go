package check

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/voltmesh/internal/lab/scenario"
)

const unplaced = math.MaxInt32

// A forest gives each connected piece of a changing graph one root, and each node its distance from that root.
// A change costs time only for the nodes whose distance or root it changes.
type forest struct {
	links   []scenario.Link
	edges   [][]scenario.Edge
	up      []bool
	root    []int
	depth   []int
	along   []int // hops from one far end of the piece, with every usable link up
	size    []int // of each root's piece
	changed []int // nodes that were placed since the caller last emptied this list
}

// newForest starts with every usable link up, and with each root near the middle of its piece.
func newForest(links []scenario.Link, edges [][]scenario.Edge) *forest {
	n := len(edges)
	f := &forest{links: links, edges: edges, up: make([]bool, len(links)),
		root: make([]int, n), depth: slices.Repeat([]int{unplaced}, n), along: make([]int, n), size: make([]int, n)}
	for i, l := range links {
		f.up[i] = l.Usable()
	}
	for v := range n {
		if f.depth[v] != unplaced {
			continue
		}
		replant := func(root int) (farthest int) {
			for _, u := range f.changed {
				f.depth[u] = unplaced
			}
			f.changed = f.changed[:0]
			f.size[root] = f.spread([]seed{{root, 0}}, root)
			return f.changed[len(f.changed)-1]
		}
		middle := replant(replant(v))
		for _, u := range f.changed {
			f.along[u] = f.depth[u]
		}
		for half := f.depth[middle] / 2; f.depth[middle] > half; {
			middle, _ = f.nearestFriend(middle)
		}
		replant(middle)
		f.changed = f.changed[:0]
	}
	return f
}

// nearestFriend finds the friend that is closest to the root, and its depth.
func (f *forest) nearestFriend(v int) (friend, depth int) {
	depth = unplaced
	for _, e := range f.edges[v] {
		if f.up[e.Link] && f.depth[e.Friend] < depth {
			friend, depth = e.Friend, f.depth[e.Friend]
		}
	}
	return friend, depth
}

type seed struct{ node, depth int }

// spread searches breadth first from seeds, which are in order of depth. It places every node that it brings
// closer to the root or takes from another root, and returns their number.
func (f *forest) spread(seeds []seed, root int) int {
	first := len(f.changed)
	place := func(v, depth int) {
		if depth < f.depth[v] || f.root[v] != root {
			f.depth[v], f.root[v] = depth, root
			f.changed = append(f.changed, v)
		}
	}
	for next := first; next < len(f.changed) || len(seeds) > 0; {
		if len(seeds) > 0 && (next == len(f.changed) || seeds[0].depth <= f.depth[f.changed[next]]+1) {
			place(seeds[0].node, seeds[0].depth)
			seeds = seeds[1:]
			continue
		}
		v := f.changed[next]
		next++
		for _, e := range f.edges[v] {
			if f.up[e.Link] {
				place(e.Friend, f.depth[v]+1)
			}
		}
	}
	return len(f.changed) - first
}

// restore brings a link up. If it joins two pieces, the smaller takes the root of the larger.
func (f *forest) restore(link int) {
	f.up[link] = true
	a, b := f.links[link].A, f.links[link].B
	apart := f.root[a] != f.root[b]
	if apart && f.size[f.root[a]] < f.size[f.root[b]] || !apart && f.depth[a] > f.depth[b] {
		a, b = b, a
	}
	if moved := f.spread([]seed{{b, f.depth[a] + 1}}, f.root[a]); apart {
		f.size[f.root[a]] += moved
	}
}

// cut takes a link down. The orphans, whose every shortest way to the root used it, are all joined to its lower
// end. So either all of them find a longer way, or they become a new piece.
func (f *forest) cut(link int) {
	f.up[link] = false
	low := f.links[link].A
	if b := f.links[link].B; f.depth[b] > f.depth[low] {
		low = b
	}
	var orphans []int
	for queue := []int{low}; len(queue) > 0; queue = queue[1:] {
		v := queue[0]
		depth := f.depth[v]
		if _, above := f.nearestFriend(v); depth == unplaced || above < depth {
			continue
		}
		f.depth[v], orphans = unplaced, append(orphans, v)
		for _, e := range f.edges[v] {
			if f.up[e.Link] && f.depth[e.Friend] == depth+1 {
				queue = append(queue, e.Friend)
			}
		}
	}
	var seeds []seed
	for _, v := range orphans {
		if _, above := f.nearestFriend(v); above != unplaced {
			seeds = append(seeds, seed{v, above + 1})
		}
	}
	root := f.root[low]
	if len(orphans) > 0 && len(seeds) == 0 {
		f.size[root] -= len(orphans)
		root, seeds, f.size[low] = low, []seed{{low, 0}}, len(orphans)
	}
	slices.SortFunc(seeds, func(a, b seed) int { return cmp.Compare(a.depth, b.depth) })
	f.spread(seeds, root)
}

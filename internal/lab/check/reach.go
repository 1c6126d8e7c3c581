package check

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

const (
	forever = scenario.Forever
	dawn    = -forever // every link has been up since then
)

// A reach says exactly when two nodes are joined: when some path of at most maxHops usable links is up, and stays
// up for the next hold. A path will stay up if none of its links is within hold of an outage, so a hold just makes
// each outage start earlier.
//
// It plays the faults once through a forest, and keeps the times at which each node's root changed. Nodes with
// different roots are apart. Nodes within maxHops/2 of the same root are joined. Only what is left, in a graph
// that is hundreds of hops long, needs a search. It is safe for concurrent use.
type reach struct {
	edges   [][]scenario.Edge
	links   []scenario.Link
	nodes   []scenario.Outages
	outages []scenario.Outages // of each link
	marks   [][]mark           // of each node, in order of time
	along   []int              // see forest
	maxHops int
	scratch sync.Pool
}

// A mark is a node's place in the forest from a time until its next mark.
type mark struct {
	from time.Duration
	root int32
	deep bool
}

func newReach(s *scenario.Scenario, edges [][]scenario.Edge, t *scenario.Timeline, hold time.Duration, maxHops int) *reach {
	t = t.Early(hold)
	r := &reach{edges: edges, links: s.Links, nodes: t.Nodes, outages: t.Links,
		marks: make([][]mark, len(edges)), maxHops: maxHops}
	r.scratch.New = func() any { return &search{seen: make([]bool, len(edges))} }
	type change struct {
		at   time.Duration
		link int
		cut  int // 0 or 1
	}
	var changes []change
	for link, outages := range r.outages {
		for _, o := range outages {
			if s.Links[link].Usable() && o.From < o.To {
				changes = append(changes, change{o.From, link, 1})
				if o.To != forever {
					changes = append(changes, change{o.To, link, 0})
				}
			}
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), a.cut-b.cut, a.link-b.link) })

	f := newForest(s.Links, edges)
	r.along = f.along
	note := func(v int, at time.Duration) {
		m, marks := mark{at, int32(f.root[v]), f.depth[v] > maxHops/2}, r.marks[v]
		if n := len(marks); n == 0 || marks[n-1].root != m.root || marks[n-1].deep != m.deep {
			r.marks[v] = append(marks, m)
		}
	}
	for v := range edges {
		note(v, dawn)
	}
	for i, c := range changes {
		if c.cut == 1 {
			f.cut(c.link)
		} else {
			f.restore(c.link)
		}
		if i+1 == len(changes) || changes[i+1].at != c.at || len(f.changed) > len(edges) {
			for _, v := range f.changed {
				note(v, c.at)
			}
			f.changed = f.changed[:0]
		}
	}
	return r
}

// first finds the earliest time from `from` to `last` at which the nodes are joined, or at which they are not.
// It returns forever if there is none.
func (r *reach) first(joined bool, a, b int, from, last time.Duration) time.Duration {
	for at := from; at <= last && at != forever; {
		now, until := r.state(a, b, at)
		if now == joined {
			return at
		}
		at = until
	}
	return forever
}

// throughout reports whether the nodes are joined at every moment from `from` to `last`, by one path or by several.
func (r *reach) throughout(a, b int, from, last time.Duration) bool {
	return r.first(false, a, b, from, last) == forever
}

// state says whether the nodes are joined at a time, and gives a later time before which that does not change.
func (r *reach) state(a, b int, at time.Duration) (joined bool, until time.Duration) {
	if a == b {
		outage := r.nodes[a].Next(at)
		if outage.From <= at {
			return false, outage.To
		}
		return true, outage.From
	}
	ma, untilA := r.markAt(a, at)
	mb, untilB := r.markAt(b, at)
	if ma.root != mb.root || !ma.deep && !mb.deep {
		return ma.root == mb.root, min(untilA, untilB)
	}
	s := r.scratch.Get().(*search)
	defer r.scratch.Put(s)
	return s.run(r, a, b, at)
}

// fewestHops is a lower bound on the length of any path between two nodes at any time.
func (r *reach) fewestHops(a, b int) int { return max(r.along[a]-r.along[b], r.along[b]-r.along[a]) }

func (r *reach) markAt(v int, at time.Duration) (m mark, until time.Duration) {
	marks := r.marks[v]
	next := sort.Search(len(marks), func(i int) bool { return marks[i].from > at })
	if next == len(marks) {
		return marks[next-1], forever
	}
	return marks[next-1], marks[next].from
}

// A search is the scratch space of a breadth-first search.
type search struct {
	seen  []bool
	queue []step
}

type step struct {
	node, hops int
	breaks     time.Duration // when the way to this node next loses a link
}

// run looks for a path. If there is one, the nodes stay joined until it breaks. If not, they stay apart until
// one of the links that stopped the search comes back.
func (s *search) run(r *reach, from, to int, at time.Duration) (found bool, until time.Duration) {
	for _, old := range s.queue {
		s.seen[old.node] = false
	}
	s.queue, s.seen[from], until = append(s.queue[:0], step{from, 0, forever}), true, forever
	for i := 0; i < len(s.queue); i++ {
		here := s.queue[i]
		for _, e := range r.edges[here.node] {
			if s.seen[e.Friend] || here.hops+1+r.fewestHops(e.Friend, to) > r.maxHops || !r.links[e.Link].Usable() {
				continue
			}
			outage := r.outages[e.Link].Next(at)
			if outage.From <= at {
				until = min(until, outage.To)
				continue
			}
			there := step{e.Friend, here.hops + 1, min(here.breaks, outage.From)}
			if there.node == to {
				return true, there.breaks
			}
			s.queue, s.seen[there.node] = append(s.queue, there), true
		}
	}
	return false, until
}

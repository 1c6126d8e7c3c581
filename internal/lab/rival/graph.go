package rival

import (
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// An arc is one direction of a link.
type arc struct {
	to, back, link int32
	up             bool
	cost           time.Duration // the link's delay and this direction's price
}

// A graph is the truth about the links, which every rival sees for free.
type graph struct {
	s        *scenario.Scenario
	timeline *scenario.Timeline
	arcs     []arc   // in order of the node that they leave
	first    []int32 // each node's first arc, and then their number
	forward  []int32 // each link's arc from A to B
	islands  []int   // each node's island, named by its first node; nil when out of date
}

func newGraph(s *scenario.Scenario) *graph {
	g := &graph{s: s, timeline: s.Timeline(), first: []int32{0}, forward: make([]int32, len(s.Links))}
	backward := make([]int32, len(s.Links))
	for v, edges := range s.Edges() {
		for _, e := range edges {
			l := s.Links[e.Link]
			if v == l.A {
				g.forward[e.Link] = int32(len(g.arcs))
			} else {
				backward[e.Link] = int32(len(g.arcs))
			}
			g.arcs = append(g.arcs, arc{to: int32(e.Friend), link: int32(e.Link), up: l.Usable(), cost: l.Delay})
		}
		g.first = append(g.first, int32(len(g.arcs)))
	}
	for link, a := range g.forward {
		g.arcs[a].back, g.arcs[backward[link]].back = backward[link], a
	}
	return g
}

func (g *graph) arcsOf(node int) []arc { return g.arcs[g.first[node]:g.first[node+1]] }

func (g *graph) arcsOver(link int) [2]int32 {
	return [2]int32{g.forward[link], g.arcs[g.forward[link]].back}
}

// update brings a link's state up to a time, and reports whether that changed it.
func (g *graph) update(link int, now time.Duration) bool {
	l, both := g.s.Links[link], g.arcsOver(link)
	up := l.Usable() && g.timeline.Links[link].UpAt(now)
	if up == g.arcs[both[0]].up {
		return false
	}
	g.arcs[both[0]].up, g.arcs[both[1]].up = up, up
	if !up || g.islands != nil && g.islands[l.A] != g.islands[l.B] {
		g.islands = nil
	}
	return true
}

// island is the first of the nodes that a node is joined to.
func (g *graph) island(node int) int {
	if g.islands == nil {
		g.islands = make([]int, len(g.s.Nodes))
		seen := make([]bool, len(g.s.Nodes))
		for root := range seen {
			if seen[root] {
				continue
			}
			seen[root] = true
			for queue := []int{root}; len(queue) > 0; queue = queue[1:] {
				g.islands[queue[0]] = root
				for _, a := range g.arcsOf(queue[0]) {
					if a.up && !seen[a.to] {
						seen[a.to], queue = true, append(queue, int(a.to))
					}
				}
			}
		}
	}
	return g.islands[node]
}

package gen

import (
	"slices"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// divide makes a land of any graph. Towns grow hop by hop from random centres, the best-connected two in each
// hundred nodes are services, and the smallest town is the outlying one.
func divide(graph *scenario.Scenario, d draw.Dice) *land {
	const none = -1
	towns, edges := townCount(len(graph.Nodes)), graph.Edges()
	l := &land{Scenario: &scenario.Scenario{Nodes: slices.Clone(graph.Nodes), Links: graph.Links, Media: graph.Media},
		people: make([][]int, towns), outlying: make([]bool, towns)}
	for v := range l.Nodes {
		l.Nodes[v].Town = none
	}
	queue := d.Perm(len(l.Nodes))[:towns]
	for town, centre := range queue {
		l.Nodes[centre].Town, l.Towns = town, append(l.Towns, townName(town))
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, e := range edges[queue[0]] {
			if l.Nodes[e.Friend].Town == none {
				l.Nodes[e.Friend].Town, queue = l.Nodes[queue[0]].Town, append(queue, e.Friend)
			}
		}
	}
	for v := range l.Nodes {
		town := max(l.Nodes[v].Town, 0) // a piece with no centre goes to the first town
		l.Nodes[v].Town, l.people[town] = town, append(l.people[town], v)
	}
	smallest := 0
	for town, people := range l.people {
		ranked := slices.Clone(people)
		slices.SortStableFunc(ranked, func(a, b int) int { return len(edges[b]) - len(edges[a]) })
		l.services = append(l.services, ranked[:min(len(people), (len(people)+99)/100*2)])
		if len(people) < len(l.people[smallest]) {
			smallest = town
		}
	}
	l.outlying[smallest] = true
	return l
}

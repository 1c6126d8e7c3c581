//go:build linux

package fleet

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// shares gives each node a machine. It lines the nodes up by town, and cuts the line into equal parts. A cut moves to
// the border of a town if that is within an eighth of a part. A town that several machines share is halved again
// and again across its longer side, so that few links cross machines.
func shares(s *scenario.Scenario, machines int) (machineOf []int) {
	line := make([]int, len(s.Nodes))
	for node := range line {
		line[node] = node
	}
	slices.SortStableFunc(line, func(a, b int) int { return cmp.Compare(s.Nodes[a].Town, s.Nodes[b].Town) })
	cutBefore := func(machine int) int {
		even := machine * len(line) / machines
		for distance := range len(line)/machines/8 + 1 {
			for _, cut := range [2]int{even - distance, even + distance} {
				if cut == 0 || cut == len(line) || s.Nodes[line[cut-1]].Town != s.Nodes[line[cut]].Town {
					return cut
				}
			}
		}
		return even
	}
	machineOf = make([]int, len(line))
	var divide func(first, end int)
	divide = func(first, end int) {
		part, middle := line[cutBefore(first):cutBefore(end)], (first+end)/2
		if middle == first || len(part) == 0 {
			for _, node := range part {
				machineOf[node] = first
			}
			return
		}
		sortAlongLongerSide(s, part, s.Nodes[line[cutBefore(middle)]].Town)
		divide(first, middle)
		divide(middle, end)
	}
	divide(0, machines)
	return machineOf
}

// sortAlongLongerSide orders one town's nodes within a list that is in the order of towns.
func sortAlongLongerSide(s *scenario.Scenario, nodes []int, town int) {
	byTown := func(node, town int) int { return cmp.Compare(s.Nodes[node].Town, town) }
	first, _ := slices.BinarySearchFunc(nodes, town, byTown)
	end, _ := slices.BinarySearchFunc(nodes, town+1, byTown)
	west, east, south, north := math.Inf(1), math.Inf(-1), math.Inf(1), math.Inf(-1)
	for _, node := range nodes[first:end] {
		n := s.Nodes[node]
		west, east, south, north = min(west, n.X), max(east, n.X), min(south, n.Y), max(north, n.Y)
	}
	slices.SortStableFunc(nodes[first:end], func(a, b int) int {
		if north-south > east-west {
			return cmp.Compare(s.Nodes[a].Y, s.Nodes[b].Y)
		}
		return cmp.Compare(s.Nodes[a].X, s.Nodes[b].X)
	})
}

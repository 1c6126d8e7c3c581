package draw

import (
	"math"
	"slices"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// A Wiring adds the links of a scenario.
type Wiring struct {
	Friends [][]int // of each node
	to      *scenario.Scenario
	most    int
}

// NewWiring gives none of so many nodes more than the most friends.
func NewWiring(s *scenario.Scenario, nodes, mostFriends int) Wiring {
	return Wiring{make([][]int, nodes), s, mostFriends}
}

// Befriend adds a link, unless the two are friends already or one has no room.
func (w Wiring) Befriend(a, b int, l scenario.Link) bool {
	if a == b || max(len(w.Friends[a]), len(w.Friends[b])) >= w.most || slices.Contains(w.Friends[a], b) {
		return false
	}
	l.A, l.B = min(a, b), max(a, b)
	w.to.Links, w.Friends[a], w.Friends[b] = append(w.to.Links, l), append(w.Friends[a], b), append(w.Friends[b], a)
	return true
}

// Thousandths rounds a place or a loss as a scenario's files do.
func Thousandths(v float64) float64 { return math.Round(v*1000) / 1000 }

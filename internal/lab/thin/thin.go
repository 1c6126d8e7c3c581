// Package thin measures a few nodes on one slow medium, with clients that wait for each answer and repeat what is refused.
// The same plays run in the simulator and on real processes.
package thin

import (
	"fmt"
	"math"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// A Setup is a network with one medium, and who writes to whom in it.
type Setup struct {
	*scenario.Scenario
	First [2]int   // the ends of single texts
	Pairs [][2]int // those of texts under load
}

func newSetup(nodes int) Setup {
	s := &scenario.Scenario{Towns: []string{""}}
	for i := range nodes {
		s.Nodes = append(s.Nodes, scenario.Node{Name: fmt.Sprint("node-", i)})
	}
	return Setup{Scenario: s}
}

// Channel has so many nodes on one half-duplex medium. All are friends, or in a ring each has two.
func Channel(m scenario.Medium, nodes int, ring bool, loss float64) Setup {
	s := newSetup(nodes)
	var links []int
	for i := range nodes {
		s.Pairs = append(s.Pairs, [2]int{i, (i + max(1, nodes/2-1)) % nodes})
		for j := range i {
			if !ring || j == i-1 || j == 0 && i == nodes-1 {
				links = append(links, len(s.Links))
				s.Links = append(s.Links, scenario.Link{A: j, B: i, Delay: time.Millisecond, KbitPerS: int(math.Ceil(m.KbitPerS)), Loss: loss})
			}
		}
	}
	s.Share(m, links)
	s.First = [2]int{0, nodes / 2}
	return s
}

// Uplink has a town on fast wires, and one home that is a friend of every third node there. All that the home sends shares
// the medium. It writes to four nodes that are not its friends, and they write back.
func Uplink(m scenario.Medium, friends int, loss float64) Setup {
	const leastTown, correspondents = 36, 4
	town := max(leastTown, 3*friends)
	s, home := newSetup(town+1), town
	s.Nodes[home].Name = "home"
	wire := func(a, b int, kind scenario.Kind, loss float64) {
		s.Links = append(s.Links, scenario.Link{A: a, B: b, Kind: kind, Delay: 10 * time.Millisecond, KbitPerS: 10_000, Loss: loss})
	}
	var links []int
	for i := range town {
		wire(i, (i+1)%town, scenario.Fiber, 0)
		wire(i, (i+7)%town, scenario.Fiber, 0)
	}
	for i := range friends {
		links = append(links, len(s.Links))
		wire(home, 3*i, scenario.Uplink, loss)
	}
	for i := range correspondents {
		s.Pairs = append(s.Pairs, [2]int{home, 9*i + 1}, [2]int{9*i + 1, home})
	}
	s.Share(m, links)
	s.First = s.Pairs[0]
	return s
}

package check

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/long"
)

// randomWorld has faults at whole seconds only, so that looking at every half second sees all that happens.
func randomWorld(random *rand.Rand, seconds int) *scenario.Scenario {
	nodes, span := 2+random.IntN(22), 1+random.IntN(6)
	s := &scenario.Scenario{Nodes: make([]scenario.Node, nodes)}
	for a := range nodes {
		for b := a + 1; b < min(nodes, a+1+span); b++ {
			if len(s.Links) == 0 || random.IntN(2*span) < 3 {
				s.Links = append(s.Links, scenario.Link{A: a, B: b, Loss: []float64{0, 0, 0, 0, 0, 0, 0.5, 0.51}[random.IntN(8)]})
			}
		}
	}
	state := s.NewState()
	for at := range seconds {
		for range random.IntN(8) {
			f := scenario.Fault{At: time.Duration(at) * time.Second, Target: random.IntN(nodes)}
			if random.IntN(3) > 0 {
				f.Action, f.Target = []scenario.Action{scenario.Cut, scenario.Restore, scenario.Restore}[random.IntN(3)], random.IntN(len(s.Links))
			} else {
				f.Action = []scenario.Action{scenario.Kill, scenario.Pause, scenario.Start, scenario.Resume, scenario.Start, scenario.Resume}[random.IntN(6)]
			}
			if changed, _ := state.Apply(f); changed {
				s.Faults = append(s.Faults, f)
			}
		}
	}
	return s
}

// naiveHops plays the faults and relaxes every link. It returns the hops from a node over what is up at a time and
// is not hit within the hold, or -1.
func naiveHops(s *scenario.Scenario, from int, at, hold time.Duration) []int {
	cut, stopped := make([]bool, len(s.Links)), make([]bool, len(s.Nodes))
	for _, f := range s.Faults {
		down := f.Action == scenario.Cut || f.Action == scenario.Kill || f.Action == scenario.Pause
		if f.At <= at || down && f.At <= at+hold {
			map[bool][]bool{true: cut, false: stopped}[f.Action.OnLink()][f.Target] = down
		}
	}
	hops := slices.Repeat([]int{-1}, len(s.Nodes))
	if !stopped[from] {
		hops[from] = 0
	}
	for round := range s.Nodes {
		for i, l := range s.Links {
			for _, end := range []int{l.A, l.B} {
				if other := l.Other(end); hops[end] == round && hops[other] < 0 && !cut[i] && !stopped[other] && l.Loss <= 0.5 {
					hops[other] = round + 1
				}
			}
		}
	}
	return hops
}

func TestReachMatchesANaiveSearch(t *testing.T) {
	long.Test(t)
	const seconds, tick = 25, time.Second / 2
	answers := map[string]int{}
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := randomWorld(random, seconds)
		hold, limit := time.Duration(random.IntN(4))*time.Second, []int{1, 2, 3, 4, 7, 512}[random.IntN(6)]
		r := newReach(s, s.Edges(), s.Timeline(), hold, limit)
		for a := range s.Nodes {
			next := slices.Repeat([]map[bool]time.Duration{nil}, len(s.Nodes))
			for at := seconds * time.Second; at >= -5*time.Second; at -= tick {
				for b, hops := range naiveHops(s, a, at, hold) {
					if next[b] == nil {
						next[b] = map[bool]time.Duration{true: forever, false: forever}
					}
					next[b][hops >= 0 && hops <= limit] = at
					answers[fmt.Sprint(hops >= 0, hops > limit)]++
					for joined, want := range next[b] {
						if got := r.first(joined, a, b, at, seconds*time.Second); got != want {
							t.Fatalf("seed %d: %d and %d are next joined=%v from %v at %v, want %v", seed, a, b, joined, at, got, want)
						}
					}
				}
			}
		}
	}
	if len(answers) != 3 {
		t.Errorf("the worlds should have pairs that are joined, apart and too far: %v", answers)
	}
}

func TestNarrowestFindsTheLeastCut(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		s := &scenario.Scenario{Nodes: make([]scenario.Node, 8)}
		for i := range 64 {
			if i/8 < i%8 && random.IntN(2) == 0 {
				s.Links = append(s.Links, scenario.Link{A: i / 8, B: i % 8, KbitPerS: random.IntN(20)})
			}
		}
		width := func(inside func(int) bool) (sum int) {
			for _, l := range s.Links {
				if inside(l.A) != inside(l.B) {
					sum += l.KbitPerS
				}
			}
			return sum
		}
		least := 1 << 30
		for set := 1; set < 128; set += 2 {
			least = min(least, width(func(v int) bool { return set>>v&1 == 1 }))
		}
		var capacities []float64
		for _, l := range s.Links {
			capacities = append(capacities, float64(l.KbitPerS))
		}
		inside := narrowest(s.Edges(), 0, 7, capacities)
		if got := width(func(v int) bool { return inside[v] }); got != least || !inside[0] || inside[7] {
			t.Fatalf("seed %d: the cut %v has width %d, want %d", seed, inside, got, least)
		}
	}
}

package scenario

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestBodies(t *testing.T) {
	for _, size := range []int{0, 1, 2, 7, 8, 9, 1000} {
		s, distinct := &Scenario{Traffic: slices.Repeat([]Row{{Bytes: size}}, 300)}, map[string]bool{}
		for row := range s.Traffic {
			body := s.Body(row)
			if distinct[string(body)] = true; len(body) != size || !bytes.Equal(s.AppendBody([]byte("x"), row)[1:], body) {
				t.Fatalf("row %d of %d bytes: %x", row, size, body)
			}
		}
		if want := min(300, 1<<(8*min(size, 2))); len(distinct) != want {
			t.Errorf("%d different bodies of %d bytes, want %d", len(distinct), size, want)
		}
	}
}

func TestTimeline(t *testing.T) {
	s := &Scenario{Nodes: make([]Node, 2), Links: []Link{{A: 0, B: 1}}, Faults: []Fault{
		{At: 1, Action: Pause, Target: 0}, {At: 2, Action: Kill, Target: 0}, {At: 3, Action: Cut, Target: 0}, {At: 4, Action: Start, Target: 0}, {At: 5, Action: Restore, Target: 0}, {At: 7, Action: Kill, Target: 1}, {At: 7, Action: Start, Target: 1}, {At: 9, Action: Cut, Target: 0}}}
	timeline := s.Timeline()
	link := timeline.Links[0]
	if !slices.Equal(link, Outages{{1, 5}, {7, 7}, {9, Forever}}) || !slices.Equal(timeline.Nodes[0], Outages{{1, 4}}) {
		t.Fatal(timeline)
	}
	if link.UpAt(1) || !link.UpAt(5) || !link.UpAt(7) || !link.UpThrough(5, 6) || link.UpThrough(6, 8) {
		t.Error("an outage is wrong at its edges")
	}
	if early := timeline.Early(2).Links[0]; !slices.Equal(early, Outages{{-1, Forever}}) {
		t.Error(early)
	}
}

func TestLeastDelayMatchesANaiveSearch(t *testing.T) {
	const nodes = 20
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := &Scenario{Nodes: make([]Node, nodes)}
		for i := range 40 {
			s.Links = append(s.Links, Link{A: random.IntN(nodes), B: random.IntN(nodes), Delay: time.Duration(random.IntN(30)), Loss: random.Float64() * 0.6})
			if i%5 == 0 {
				s.Faults = append(s.Faults, Fault{At: time.Duration(i), Action: Cut, Target: i})
			}
		}
		paths := s.Paths()
		for from := range nodes {
			at, least := time.Duration(random.IntN(40)), slices.Repeat([]time.Duration{Forever}, nodes)
			least[from] = 0
			for range nodes {
				for i, l := range s.Links {
					for _, end := range []int{l.A, l.B} {
						if cut := i%5 == 0 && time.Duration(i) <= at; !cut && l.Loss <= 0.5 && least[end] != Forever {
							least[l.Other(end)] = min(least[l.Other(end)], least[end]+l.Delay)
						}
					}
				}
			}
			for to, want := range least {
				if got, ok := paths.LeastDelay(from, to, at); got != want || ok != (want != Forever) {
					t.Fatalf("seed %d, %d to %d: %d, want %d", seed, from, to, got, want)
				}
			}
		}
	}
}

package gen

import (
	"math"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

func TestTextsMustCrossTheSlowRadiosOnceTheFibresHaveFailed(t *testing.T) {
	const minutes = 10
	for shape, mostRadios := range map[string]int{Hamlets: 1, Town: 1, Series: 2} {
		for seed := range uint64(4) {
			radios := Radios{Shape: shape, KbitPerS: 5.5, Texts: 30, Medium: new(scenario.NewMedium("", scenario.KISS, 5.5))}
			nodes := []int{leastWithRadios, 333, 700, 1500}[seed]
			s, err := Coast(Options{Nodes: nodes, Weather: "calm", Load: 0.1, Seconds: minutes * 60, Seed: seed, Radios: radios})
			if err != nil || len(s.Nodes) != nodes {
				t.Fatal(shape, err)
			}
			paths, texts, most := s.Paths(), 0, 0
			crossed := func(r scenario.Row, at time.Duration) int {
				links, length := paths.Shortest(r.From, r.To, at, func(l *scenario.Link) time.Duration { return time.Duration(1 + 1000*min(1, l.Medium)) })
				if length == scenario.Forever {
					t.Fatalf("%s, seed %d: %+v has no path", shape, seed, r)
				}
				return len(slices.DeleteFunc(links, func(link int) bool { return s.Links[link].Medium == 0 }))
			}
			for _, r := range s.Traffic {
				after := crossed(r, FibresFail)
				if crossed(r, 0) > 0 || (after > 0) != (r.Deadline == textDeadline) {
					t.Fatalf("%s, seed %d: %+v crosses %d radios", shape, seed, r, after)
				}
				texts, most = texts+min(1, after), max(most, after)
			}
			places := len(s.Media)
			if shape != Hamlets {
				places /= 2
			}
			if each := float64(texts) / float64(2*places*minutes); math.Abs(each-30) > 4 || most != mostRadios {
				t.Errorf("%s, seed %d: %.1f texts a minute each way, over at most %d radios", shape, seed, each, most)
			}
		}
	}
}

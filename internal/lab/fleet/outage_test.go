//go:build linux

package fleet

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// faultyRing tries so many faults at each of 20 moments, of all actions up to the last.
func faultyRing(random *rand.Rand, each int, last scenario.Action) *scenario.Scenario {
	s := ring()
	state := s.NewState()
	for i := range 20 * each {
		f := scenario.Fault{At: time.Duration(i / each), Action: scenario.Action(random.IntN(int(last) + 1)), Target: random.IntN(4)}
		if changed, _ := state.Apply(f); changed {
			s.Faults = append(s.Faults, f)
		}
	}
	return s
}

func TestOutageMergesWithAnyFaults(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	diskFaults := func(s *scenario.Scenario) (byNode [4][]scenario.Action) {
		for _, f := range s.Faults {
			if f.Action >= scenario.Snapshot {
				byNode[f.Target] = append(byNode[f.Target], f.Action)
			}
		}
		return byNode
	}
	for range 2000 {
		s := faultyRing(random, 4, scenario.Wipe)
		for range 3 {
			before, disks, machine := s.Timeline(), diskFaults(s), random.IntN(2)
			span := scenario.Span{From: time.Duration(random.IntN(20))}
			span.To = span.From + 1 + time.Duration(random.IntN(8))
			var err error
			if s.Faults, _, err = Outage(s, 2, []int{machine}, span); err != nil {
				t.Fatal(err)
			}
			state := s.NewState()
			for _, f := range s.Faults {
				inside := !f.Action.OnLink() && f.Target/2 == machine && f.At >= span.From && f.At < span.To
				if changed, err := state.Apply(f); !changed || inside && f.Action != scenario.Kill {
					t.Fatalf("an outage of %v left %+v (%v) in %v", span, f, err, s.Faults)
				}
			}
			after, disksAfter := s.Timeline(), diskFaults(s)
			for node := range 4 {
				if !slices.Equal(disks[node], disksAfter[node]) {
					t.Fatalf("%v became %v", disks[node], disksAfter[node])
				}
				for at := range time.Duration(30) {
					out := node/2 == machine && at >= span.From && at < span.To
					if want := before.Nodes[node].UpAt(at) && !out; after.Nodes[node].UpAt(at) != want {
						t.Fatalf("with an outage of %v, node %d at %d should be up: %v\n%v", span, node, at, want, s.Faults)
					}
				}
			}
		}
	}
}

func TestACutOffMergesWithAnyCuts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		s := faultyRing(random, 2, scenario.Start)
		before, span := s.Timeline(), scenario.Span{From: time.Duration(random.IntN(20))}
		span.To = span.From + 1 + time.Duration(random.IntN(8))
		faults, links, err := CutOff(s, 2, []int{random.IntN(2)}, span)
		if err != nil || links != 2 {
			t.Fatalf("%d links are cut: %v", links, err)
		}
		state := s.NewState()
		s.Faults = faults
		for _, f := range faults {
			if changed, err := state.Apply(f); !changed {
				t.Fatalf("a cut of %v left %+v (%v) in %v", span, f, err, faults)
			}
		}
		for link, after := range s.Timeline().Links {
			for at := range time.Duration(30) {
				out := link%2 == 1 && at >= span.From && at < span.To
				if want := before.Links[link].UpAt(at) && !out; after.UpAt(at) != want {
					t.Fatalf("with a cut of %v, link %d at %d should be up: %v\n%v", span, link, at, want, faults)
				}
			}
		}
	}
}

func TestOutageRefusesNonsense(t *testing.T) {
	for index, span := range []scenario.Span{{From: 2, To: 2}, {From: -1, To: 2}, {From: 1, To: 2}} {
		if _, _, err := Outage(ring(), 2, []int{index}, span); err == nil {
			t.Errorf("machine %d of 2 may be out for %v", index, span)
		}
	}
}

package search

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

const (
	backlogFor  = 30 * time.Second
	backlogGap  = 11 * time.Second // between a sender's offers, which is slow enough for all to be accepted
	drainFor    = 20 * time.Second
	backlogBody = 16_000
)

// backlogGrid is cut in two for backlogFor, while senders in its second half hold that much mail, at that rate in all, for a
// name in its first. They took it while the name was off. The last fault is the repair.
func backlogGrid(width, height, kbitPerS, to int, from []int, offeredKbitPerS int) *scenario.Scenario {
	s, nodes := &scenario.Scenario{Towns: []string{""}}, width*height
	var cut []int
	for a := range nodes {
		s.Nodes = append(s.Nodes, scenario.Node{Name: fmt.Sprint("n", a)})
		for _, b := range []int{a + 1, a + width} {
			if b >= nodes || b == a+1 && b%width == 0 {
				continue
			}
			if a < nodes/2 && b >= nodes/2 {
				cut = append(cut, len(s.Links))
			}
			s.Links = append(s.Links, scenario.Link{A: a, B: b, KbitPerS: kbitPerS, Delay: 5 * ms, Loss: 0.01})
		}
	}
	letters, gap := int(backlogFor/(backlogBody*8*ms/time.Duration(offeredKbitPerS))), backlogGap/time.Duration(len(from))
	cutAt := time.Duration(letters) * gap
	s.Faults = []scenario.Fault{{Action: scenario.Kill, Target: to}, {At: cutAt, Action: scenario.Start, Target: to}}
	for _, f := range []scenario.Fault{{At: cutAt, Action: scenario.Cut}, {At: cutAt + backlogFor, Action: scenario.Restore}} {
		for _, f.Target = range cut {
			s.Faults = append(s.Faults, f)
		}
	}
	for i := range letters {
		s.Traffic = append(s.Traffic, scenario.Row{At: time.Duration(i) * gap, From: from[i%len(from)], To: to, Bytes: backlogBody, Deadline: 24 * time.Hour})
	}
	return s
}

// drainRates returns the kbit/s that came from each sender, in the time after the repair.
func drainRates(h *history.History, repair time.Duration) []float64 {
	rates := map[int]float64{}
	for _, r := range h.Reads {
		if r.At <= repair+drainFor {
			rates[r.From] += float64(r.Bytes) * 8 / 1000 / drainFor.Seconds()
		}
	}
	return slices.Sorted(maps.Values(rates))
}

// With headers, a body's copies take 2.5 times its size on a name's links, or 1.25 times if it has one friend.
// Senders can get even shares by luck, so the case that compares near and far ones is played more than once.
// On slow links a share is only about 35 letters, and 3 dice in 100 make two shares uneven, as they did at v0.6.
func TestABacklogDrainsNearlyAsFastAsTheKeepersCanCopyIt(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		s       *scenario.Scenario
		senders int
		ceiling float64
		seeds   uint64
		uneven  int // how many of those may give one sender under 0.7 of another's rate
	}{
		"one fast path":        {backlogGrid(6, 1, 20_000, 0, []int{5}, 11_000), 1, 16_000, 1, 0},
		"near and far senders": {backlogGrid(5, 5, 1000, 6, []int{13, 21, 24}, 1600), 3, 1600, 3, 0},
		"slow links":           {backlogGrid(5, 5, 250, 6, []int{16, 18}, 400), 2, 400, 16, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var uneven []string
			for seed := uint64(1); seed <= c.seeds; seed++ {
				h, err := sim.Run(c.s, sim.Options{Seed: seed, Workers: 1})
				if err != nil {
					t.Fatal(err)
				}
				if slices.ContainsFunc(h.Offers, func(o history.Offer) bool { return o.Answer != history.Accepted }) {
					t.Errorf("seed %d: not all of the backlog was accepted", seed)
				}
				rates, sum := drainRates(h, c.s.Faults[len(c.s.Faults)-1].At), 0.0
				for _, rate := range rates {
					sum += rate
				}
				got := fmt.Sprintf("seed %d: the senders got %.0f kbit/s, of %.0f in all", seed, rates, c.ceiling)
				if len(rates) != c.senders || sum < 0.68*c.ceiling || rates[0] < 0.5*rates[len(rates)-1] {
					t.Error(got)
				} else if rates[0] < 0.7*rates[len(rates)-1] {
					uneven = append(uneven, got)
				}
			}
			if len(uneven) > c.uneven {
				t.Errorf("%q", uneven)
			}
		})
	}
}

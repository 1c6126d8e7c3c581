package search

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/long"
)

func TestSeedsAtTheLimits(t *testing.T) {
	long.Test(t)
	for seed := uint64(1); seed <= 24; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if r := NewTrial(seed, AtLimits).Run(); fails(r) {
				t.Error(r)
			}
		})
	}
}

func TestWhatIsDrawnAtTheLimits(t *testing.T) {
	drawn := map[string]bool{}
	note := func(what string, holds bool) { drawn[what] = drawn[what] || holds }
	for seed := range uint64(200) {
		trial := NewTrial(seed, AtLimits)
		for _, p := range plots {
			note(p.name, slices.Contains(trial.Plots, p.name))
		}
		boots, off := 0, healed(trial.Scenario, trial.Dead).Timeline().Nodes
		for _, f := range trial.Faults {
			note("months", f.Step > 60*day)
			if f.Action == scenario.Start {
				boots++
			}
		}
		note("hundreds of boots", boots >= 300)
		note("30,000 letters", len(trial.Traffic) >= 30_000)
		note("a second storm", len(trial.Plots) == 2 && trial.Plots[1] == "storm")
		note("a small friend", slices.ContainsFunc(trial.Nodes, func(n scenario.Node) bool { return n.CopyBytes == 1<<20 }))
		note("a dead friend", slices.ContainsFunc(trial.Dead, func(v int) bool { return !off[v].UpAt(24 * time.Hour) }))
	}
	for what, was := range drawn {
		if !was {
			t.Errorf("no seed draws %s", what)
		}
	}
}

func TestOnlyLaterSeedsOfAllAimAtTheLimits(t *testing.T) {
	for from, want := range map[uint64]int{1: 0, firstWideSeed - 32: 0, firstWideSeed: 16} {
		got := 0
		for seed := from; seed < from+32; seed++ {
			if NewTrial(seed, AtAll).Aim == AtLimits {
				got++
			}
		}
		if got != want {
			t.Errorf("of 32 seeds from %d, %d aim at the limits, and not %d", from, got, want)
		}
	}
}

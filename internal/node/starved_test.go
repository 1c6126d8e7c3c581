package node_test

import (
	"fmt"
	"testing"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// starvedHurricanes make work cost so much that a small coast fills its processors, as a large one does at real costs.
func starvedHurricanes(t *testing.T, look func(*testing.T, *report.Report)) {
	for seed := uint64(1); seed <= 2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, err := gen.Coast(gen.Options{Nodes: 240, Weather: "hurricane", Load: 0.5, Seconds: 100, Seed: seed})
			if err != nil {
				t.Fatal(err)
			}
			longer, err := gen.Coast(gen.Options{Nodes: 240, Weather: "calm", Load: 0.5, Seconds: 120, Seed: seed})
			if err != nil {
				t.Fatal(err)
			}
			s.Traffic = longer.Traffic // mail still flows when the calm is measured
			h, err := sim.Run(s, sim.Options{Seed: seed, Workers: 1, PerCore: 40, Strain: 20})
			if err != nil {
				t.Fatal(err)
			}
			r, err := check.Judge(s, h)
			if err != nil {
				t.Fatal(err)
			}
			look(t, r)
		})
	}
}

func TestAHurricaneOnStarvedProcessorsBreaksNoPromiseAndEndsCalm(t *testing.T) {
	long.Test(t)
	const starved, calmWithin = 0.85, 0.1
	const mostCommits = 20 // a message takes 15 in a calm, and 22 here if each slow one is noted at every friend
	starvedHurricanes(t, func(t *testing.T, r *report.Report) {
		if !r.Passed() {
			t.Errorf("violations %+v", r.Violations)
		}
		if before, worst, after := *r.LoadFirst20s, *r.LoadWorst20s, *r.LoadAfterFaults; worst < starved || after > before+calmWithin {
			t.Errorf("the load was %.2f before the faults, %.2f at worst and %.2f after them", before, worst, after)
		}
		if *r.CommitsPerMessage > mostCommits {
			t.Errorf("a message took %.1f commits", *r.CommitsPerMessage)
		}
	})
}

func TestAHurricaneOnStarvedProcessorsKeepsItsSlowestMailUnderTenSeconds(t *testing.T) {
	knownissue.Expect(t, "A large storm on busy processors makes mail late")
	starvedHurricanes(t, func(t *testing.T, r *report.Report) {
		if *r.P99Ms > 10_000 {
			t.Errorf("p99 is %.0f ms", *r.P99Ms)
		}
	})
}

// The processors are over 80% busy before the storm, and full during it.
func TestAHurricaneOnOverloadedProcessorsDelaysNoMail(t *testing.T) {
	knownissue.Expect(t, "A large storm on busy processors makes mail late")
	s, err := gen.Coast(gen.Options{Nodes: 240, Weather: "hurricane", Load: 1, Seconds: 100, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	h, err := sim.Run(s, sim.Options{Seed: 1, Workers: 1, PerCore: 40, Strain: 30})
	if err != nil {
		t.Fatal(err)
	}
	r, err := check.Judge(s, h)
	if err != nil {
		t.Fatal(err)
	}
	if !r.Passed() {
		t.Errorf("%d were refused, with violations %+v", r.Refused, r.Violations)
	}
}

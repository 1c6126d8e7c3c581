package flood_test

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/flood"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

func play(t *testing.T, s *scenario.Scenario, f *flood.Flood) (flood.Figures, *report.Report) {
	t.Helper()
	h, err := sim.Run(s, sim.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	r, err := check.Judge(s, h)
	if err != nil {
		t.Fatal(err)
	}
	return f.Measure(h), r
}

func TestFloodIsRefusedAtItsSendersAndSparesOthers(t *testing.T) {
	long.Test(t)
	for _, name := range []string{"", "shelter-1"} {
		t.Run("name="+name, func(t *testing.T) {
			t.Parallel()
			s, err := gen.Coast(gen.Options{Nodes: 200, Weather: "calm", Load: 1, Seconds: 25, Seed: 1})
			if err != nil {
				t.Fatal(err)
			}
			f, err := flood.New(s, name)
			if err != nil {
				t.Fatal(err)
			}
			f.Add(1, false)
			figures, r := play(t, s, f)
			t.Logf("%+v", figures)
			if r.Violations.Total() > 0 || r.Refused == 0 || r.Delivered != r.Accepted {
				t.Errorf("%d refused, %d of %d delivered, violations %+v", r.Refused, r.Delivered, r.Accepted, r.Violations)
			}
			if figures.Light.Delivered < 1 || figures.Bystanders.Delivered < 1 {
				t.Error("mail that was no part of the flood was refused")
			}
		})
	}
}

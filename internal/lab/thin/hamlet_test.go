package thin

import (
	"fmt"
	"testing"

	"harborline.example/voltmesh/internal/lab/check"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// At 30 texts a minute each way, first letters overfill such a radio in some seeds: see journal/a-half-duplex-hamlet.md.
func TestAHamletKeepsItsMailOnAHalfDuplexRadio(t *testing.T) {
	long.Test(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			m := scenario.NewMedium("air", scenario.KISS, 5)
			radios := gen.Radios{Shape: gen.Hamlets, KbitPerS: 5, Loss: 0.03, Texts: 24, Medium: &m}
			s, err := gen.Coast(gen.Options{Nodes: 200, Weather: "calm", Load: 0.02, Seconds: 150, Seed: seed + 1, Radios: radios})
			if err != nil {
				t.Fatal(err)
			}
			h, err := sim.Run(s, sim.Options{Seed: seed + 1, Workers: 1})
			if err != nil {
				t.Fatal(err)
			}
			r, err := check.Judge(s, h)
			if err != nil || !r.Passed() || r.Thin.Crossing.Refused > 0 {
				t.Errorf("%v\n%s%s", err, r.ThinSummary(), r.Conclusion())
			}
		})
	}
}

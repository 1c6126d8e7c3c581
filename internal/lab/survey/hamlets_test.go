package survey

import (
	"fmt"
	"testing"

	"harborline.example/voltmesh/internal/long"
)

func TestHamletsKeepTheirMailInAnyWeather(t *testing.T) {
	long.Test(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			p := NewPlan(seed+1, 200)
			p.Hamlets, p.Flood = true, ""
			if r := p.Play(1); !r.Passed() || len(r.Scenario.Nodes) == p.Nodes {
				t.Errorf("%s\n%+v", p, r.Problems)
			}
		})
	}
}

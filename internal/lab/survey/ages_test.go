package survey

import (
	"fmt"
	"testing"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/long"
)

func TestSharedChannelsFallQuietAfterTheFaults(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, seed := range []uint64{830008, 830017, 830022} {
		p := NewPlan(seed, 60)
		p.Media = true
		if r := p.Play(1); r.Loud > 0 {
			t.Errorf("%s\n%+v", p, r.Problems)
		}
	}
}

// After their blackouts and restarts, links open behind queues of a second or more.
func TestAgesAreRightOnSharedMedia(t *testing.T) {
	long.Test(t)
	for seed, onTime := range map[uint64]bool{830001: false, 830004: true, 830022: false, 830027: true} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := NewPlan(seed, 60)
			p.Media = true
			r := p.Play(1)
			if r.Report == nil || r.Report.Harms[report.Wrong] > 0 || onTime && !r.Passed() {
				t.Errorf("%s\n%+v", p, r.Problems)
			}
		})
	}
}

package survey

import (
	"fmt"
	"testing"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/long"
)

// After their blackouts and restarts, links open behind queues of a second or more.
func TestAgesAreRightOnSharedMedia(t *testing.T) {
	long.Test(t)
	for _, seed := range []uint64{830001, 830004, 830022, 830027} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := NewPlan(seed, 60)
			p.Media = true
			if r := p.Play(1); r.Report == nil || r.Report.Harms[report.Wrong] > 0 {
				t.Errorf("%s\n%+v", p, r.Problems)
			}
		})
	}
}

package search

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/long"
)

// In the first, a link is 4.6 s slower one way. In the others, a node restarts with a clock that has jumped by weeks.
func TestAnAgeThatIsWrongSaysSo(t *testing.T) {
	long.Test(t)
	wrong := 0
	for seed, aim := range map[uint64]Aim{601200244: AtLinks, 1490408208: AtAll, 1490409201: AtAll, 1490412099: AtAll} {
		r := NewTrial(seed, aim).Run()
		if fails(r) {
			t.Error(r)
		}
		wrong += r.Report.Limits[report.UnmeasuredTime]
	}
	if wrong == 0 {
		t.Error("no seed shows the case any more")
	}
}

package flow_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/flow"
)

func TestSmallLettersBehindALargeOneCountAtTheirOwnSizes(t *testing.T) {
	const now = time.Second
	limit := field.Limit{Thin: 4, Load: 9}
	for size, fits := range map[int]bool{30: true, 800: false} {
		var path flow.Path[int]
		var loaded flow.Loaded
		path.SetWay(limit, true)
		path.Add(now, 28_000)
		for range 4 {
			path.Add(now, size)
		}
		flow.Weigh(&loaded, now, &path)
		if got := flow.Fits(&loaded, now, &path, limit, 500); got != fits {
			t.Errorf("behind four letters of %d bytes, fits is %t", size, got)
		}
	}
}

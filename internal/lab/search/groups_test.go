package search

import (
	"runtime"
	"testing"

	"harborline.example/voltmesh/internal/long"
)

func TestSeedsWithADividedDirectory(t *testing.T) {
	long.Test(t)
	draw := func(seed uint64) Trial {
		trial := NewTrial(seed, AtAll)
		trial.Groups, trial.Unasked = 8, seed%5 == 0
		return trial
	}
	Trials(1, quickSeeds, draw, runtime.GOMAXPROCS(0), func(r Result) {
		if fails(r) {
			t.Error(r)
		}
	})
}

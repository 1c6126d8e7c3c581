package search

import (
	"runtime"
	"testing"

	"harborline.example/voltmesh/internal/long"
)

func TestNoMailIsStuckOrWrongBehindFriendsThatCannotWrite(t *testing.T) {
	long.Test(t)
	Seeds(1, 200, AtDisks, runtime.GOMAXPROCS(0), func(r Result) {
		if len(r.Problems) > 0 && !r.Problems[0].Harm.OnlyLate() {
			t.Error(r)
		}
	})
}

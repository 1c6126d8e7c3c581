package search

import (
	"runtime"
	"testing"
)

func TestNoMailIsStuckOrWrongBehindFriendsThatCannotWrite(t *testing.T) {
	Seeds(1, 200, AtDisks, runtime.GOMAXPROCS(0), func(r Result) {
		if len(r.Problems) > 0 && !r.Problems[0].Harm.OnlyLate() {
			t.Error(r)
		}
	})
}

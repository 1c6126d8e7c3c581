package search

import (
	"runtime"
	"testing"
)

func TestNoMailIsStuckBehindUnevenOrSlowedLinks(t *testing.T) {
	Seeds(1, 60, AtLinks, runtime.GOMAXPROCS(0), func(r Result) {
		if len(r.Problems) > 0 && !r.Problems[0].Harm.OnlyLate() {
			t.Error(r)
		}
	})
}

package sorts

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTiesFallAsInPackageSlices(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	byTens := func(a, b int) int { return a/10 - b/10 }
	for n := range 300 {
		list := random.Perm(n)
		if got, want := Sorted(slices.Values(list), byTens), slices.SortedFunc(slices.Values(list), byTens); !slices.Equal(got, want) {
			t.Fatalf("sorted to %v, want %v", got, want)
		}
		want := slices.SortedStableFunc(slices.Values(list), byTens)
		if Stable(list, byTens); !slices.Equal(list, want) {
			t.Fatalf("sorted stably to %v, want %v", list, want)
		}
	}
}

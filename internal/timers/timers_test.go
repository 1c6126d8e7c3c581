package timers

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

func TestHeapMatchesAList(t *testing.T) {
	type thing struct {
		Timer
		n int
	}
	var h Heap[*thing]
	things, want, dice := make([]thing, 20), slices.Repeat([]time.Duration{wire.Never}, 20), rand.New(rand.NewPCG(1, 2))
	for step := range 5000 {
		n, at := dice.IntN(len(things)), time.Duration(dice.IntN(100))
		things[n].n = n
		switch dice.IntN(4) {
		case 0:
			h.Set(&things[n], at)
			want[n] = at
		case 1:
			h.Hasten(&things[n], at)
			want[n] = min(want[n], at)
		case 2:
			h.Set(&things[n], wire.Never)
			want[n] = wire.Never
		case 3:
			if h.Len() > 0 {
				first := h.Pop().n
				if want[first] != slices.Min(want) {
					t.Fatalf("step %d: %d came first of %d", step, first, want)
				}
				want[first] = wire.Never
			}
		}
		if h.Next() != slices.Min(want) {
			t.Fatalf("step %d: the next of %d is %d", step, want, h.Next())
		}
	}
}

package keeper

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/mail/mark"
)

func TestAnIndexIsLikeAMap(t *testing.T) {
	for seed := range uint64(10) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var x index
		var at int64
		want := map[mark.Mark]held{}
		for n := range uint64(1500) {
			m := mark.Mark{Term: mark.Term(n / 900), Place: 1 + n - dice.Uint64N(1+min(n, seed*seed*4)), Boot: 1 + dice.Uint32N(2)}
			h := held{mark.Run{Mark: m, Last: m.Place + dice.Uint64N(9)}, n + 1, at + dice.Int64N(50), 1 + dice.IntN(900)}
			x.add(h)
			if want[m], at = h, h.at+int64(h.size); dice.IntN(40) > 0 {
				continue
			}
			l := &label{floor: mark.Mark{Place: dice.Uint64N(n/2 + 1)}}
			maps.DeleteFunc(want, func(_ mark.Mark, h held) bool { return l.dropped(h) })
			inLog := slices.SortedFunc(maps.Values(want), func(a, b held) int { return cmp.Compare(a.index, b.index) })
			if first := x.oldest(l, held{index: math.MaxUint64}); first != inLog[0] {
				t.Fatalf("seed %d: the oldest is %v, not %v", seed, first, inLog[0])
			}
			x.drop(l)
			var bytes int64
			for i, h := range inLog {
				if found, _ := x.find(h.Mark); found != h || i%200 == 3 && !slices.Equal(x.front(bytes), inLog[:i+1]) {
					t.Fatalf("seed %d: %v is not found, or does not end the front", seed, h)
				}
				bytes += int64(h.size)
			}
			slices.SortFunc(inLog, func(a, b held) int { return a.Compare(b.Mark) })
			if _, found := x.find(mark.Mark{Place: m.Place, Boot: 9}); found || x.bytes != bytes || x.count != len(want) || !slices.Equal(slices.Collect(x.all), inLog) {
				t.Fatalf("seed %d: it has %d batches of %d bytes, not %d of %d", seed, x.count, x.bytes, len(want), bytes)
			}
		}
	}
}

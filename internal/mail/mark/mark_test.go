package mark

import (
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/wire"
)

func TestMarksSurviveEncodingNearAnyOther(t *testing.T) {
	marks := []Mark{{}, {0, 1, 1}, {0, 2, 1}, {0, MaxPlace - 1, 1}, {7, 0, 0}, {1<<62 - 1, MaxPlace - 1, 1<<32 - 1}, {0, 5, 0}}
	for _, m := range marks {
		for _, near := range marks {
			b := m.Append(nil, near)
			r := wire.NewReader(b)
			if got := Read(r, near); got != m || r.Close() != nil || len(b) > MaxSize {
				t.Errorf("%v near %v became %v in %d bytes", m, near, got, len(b))
			}
		}
	}
}

func TestALaterTermIsHigherWhateverItsRandomBits(t *testing.T) {
	first := Term(0).Next(0, 1<<64-1)
	if second := first.Next(0, 0); first == 0 || second <= first || first.Next(1000, 0) <= second.Next(0, 1<<64-1) {
		t.Error(first, second)
	}
}

func TestSetMatchesANaiveOne(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		draw := func() Run {
			first := Mark{Term(dice.IntN(2)), 1 + dice.Uint64N(40), 1 + dice.Uint32N(2)}
			return Run{first, first.Place + dice.Uint64N(6)}
		}
		var set Set
		naive := map[Mark]bool{}
		for range 20 {
			added, asked := draw(), draw()
			set.Add(added)
			for m := added.Mark; m.Place <= added.Last; m.Place++ {
				naive[m] = true
			}
			want := asked
			for naive[want.Mark] {
				want.Place++
			}
			for want.Last = want.Place; want.Last < asked.Last && !naive[Mark{want.Term, want.Last + 1, want.Boot}]; {
				want.Last++
			}
			gap, found := set.Gap(asked)
			if found != (want.Place <= asked.Last) || found && gap != want || set.Has(asked.Mark) != naive[asked.Mark] {
				t.Fatalf("seed %d: the gap of %v in %v is %v, %t", seed, asked, set, gap, found)
			}
		}
		if again := ReadSet(wire.NewReader(set.Append(nil))); !slices.Equal(again, set) {
			t.Fatalf("%v became %v", set, again)
		}
	}
}

func FuzzSet(f *testing.F) {
	f.Add(Set{{Mark{1, 2, 3}, 9}, {Mark{1, 12, 3}, 12}}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		set := ReadSet(wire.NewReader(b))
		if again := ReadSet(wire.NewReader(set.Append(nil))); !slices.Equal(again, set) {
			t.Fatalf("%v became %v", set, again)
		}
	})
}

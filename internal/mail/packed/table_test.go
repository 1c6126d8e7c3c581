package packed

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/mail/mark"
)

type plain struct {
	key    mark.Mark
	shared int
	own    uint32
}

func TestATableIsLikeASlice(t *testing.T) {
	for seed := range uint64(12) {
		dice := rand.New(rand.NewPCG(seed, 0))
		table := NewTable[int](func(r *uint32) uint32 { return *r }, func(r *uint32) uint32 { return *r % 7 })
		var want []plain
		for step := range 4000 {
			p := plain{mark.Mark{Term: mark.Term(dice.IntN(2)), Place: dice.Uint64N(1<<21)<<12 | uint64(step), Boot: 1}, dice.IntN(5), dice.Uint32N(300)}
			switch n := dice.IntN(1000); {
			case n < 500+int(seed)*20 || len(want) == 0:
				table.Append(p.key, p.shared, p.own)
				want = append(want, p)
			case n < 950:
				table.DropFirst()
				want = want[1:]
			case n < 996:
				i := dice.IntN(len(want))
				table.Set(i, p.key, p.shared)
				want[i].key, want[i].shared = p.key, p.shared
			case n < 998:
				table.DeleteFunc(func(i int) bool { return *table.Shared(i) <= p.shared })
				want = slices.DeleteFunc(want, func(o plain) bool { return o.shared <= p.shared })
			default:
				table.Sort()
				slices.SortFunc(want, func(a, b plain) int { return a.key.Compare(b.key) })
				if i := dice.IntN(len(want)); table.After(want[i].key) != i+1 {
					t.Fatalf("seed %d: row %d is followed by %d", seed, i, table.After(want[i].key))
				}
			}
			if step%16 == 0 {
				compare(t, table, want, p.own)
			}
		}
		for table.Len() > 0 {
			table.DropFirst()
		}
		if len(table.shared.refs) > 0 || len(table.rows.chunks) > 1 {
			t.Fatalf("seed %d: an empty table holds %d values and %d chunks", seed, len(table.shared.refs), len(table.rows.chunks))
		}
	}
}

func compare(t *testing.T, table *Table[int, uint32], want []plain, probe uint32) {
	t.Helper()
	var got []plain
	for i := range table.Len() {
		got = append(got, plain{table.Key(i), *table.Shared(i), *table.Row(i)})
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the table has %v, not %v", got, want)
	}
	for n, hash := range table.hashes {
		var rows []int
		for i := range slices.Backward(want) {
			if hash(&want[i].own) == hash(&probe) {
				rows = append(rows, i)
			}
		}
		var found []int
		for i := table.Find(n, hash(&probe)); i >= 0; i = table.FindBefore(n, hash(&probe), i) {
			found = append(found, i)
		}
		if !slices.Equal(found, rows) {
			t.Fatalf("index %d finds %v, not %v", n, found, rows)
		}
	}
}

func TestRowsAreFoundWhenSerialsWrapAround(t *testing.T) {
	table := NewTable[int](func(r *uint32) uint32 { return *r })
	table.indexes[0] = newIndex(100)
	table.indexes[0].dropped = math.MaxUint32 - 70
	var want []plain
	for n := range uint32(200) {
		table.Append(mark.Mark{}, 0, n%30)
		if want = append(want, plain{own: n % 30}); len(want) > 50 {
			table.DropFirst()
			want = want[1:]
		}
		for probe := range uint32(60) {
			compare(t, table, want, probe)
		}
	}
}

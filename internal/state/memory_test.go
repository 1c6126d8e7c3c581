package state

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/logtest"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// lineOf has a name of 24 bytes: a correspondent's, and a number that rises.
func lineOf(dice *rand.Rand, people, i int) Key {
	return Key{mail.Tray(10 + dice.IntN(people)), evictable, fmt.Sprintf("home-%010d/%08x", dice.IntN(20), i)}
}

func heap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestMemoryIsNotUnderstated(t *testing.T) {
	for _, load := range []struct {
		what   string
		count  int
		record func(dice *rand.Rand, i int) record
	}{
		{"lines of 1,000 people", 100_000, func(dice *rand.Rand, i int) record {
			return &write{key: lineOf(dice, 1000, i).stored(), class: Evictable, births: []stamp{{}}}
		}},
		{"lines of one", 100_000, func(dice *rand.Rand, i int) record {
			return &write{key: lineOf(dice, 1, i).stored(), class: Evictable, births: []stamp{{}}}
		}},
		{"readers of 1,000 people", 2000, func(_ *rand.Rand, i int) record {
			return &write{key: key{mail.Tray(i / 2), 1, fmt.Sprint("phone-", i%2)}, births: []stamp{{}}, tail: make([]byte, 60)}
		}},
		{"tokens", 2000, func(_ *rand.Rand, i int) record {
			return &write{key: key{0, 2, fmt.Sprint("token-", i)}, bias: DeleteWins, births: []stamp{{terms: []mark.Term{0, 1, 2}}}, tail: make([]byte, 40)}
		}},
		{"tombstones", 10_000, func(dice *rand.Rand, i int) record {
			return &deletion{span: Prefix(lineOf(dice, 1000, i)).span, stamp: stamp{terms: []mark.Term{0, 1, 2}}}
		}},
		{"chunks", 20_000, func(_ *rand.Rand, i int) record {
			if i%20 < 19 {
				return &chunkRecord{key: key{0, 3, fmt.Sprint(i / 20)}, class: Evictable}
			}
			return &write{key: key{0, 3, fmt.Sprint(i / 20)}, class: Evictable, births: []stamp{{}}, chunks: 19, firstChunk: mark.Mark{Place: uint64(i - 18), Boot: 1}}
		}},
	} {
		before, dice, x := heap(), rand.New(rand.NewPCG(1, 0)), newIndex(&life{})
		for i := range load.count {
			enter(x, maillog.Record{Mark: mark.Mark{Place: uint64(i + 1), Boot: 1}, Data: load.record(dice, i).encode(mark.Mark{Boot: 1})})
		}
		x.settle(nil)
		taken, stated := heap()-before, x.total(classes).memory
		if t.Logf("%d %s take %d bytes each, and count as %d", load.count, load.what, taken/load.count, stated/load.count); stated < taken || stated > 2*taken {
			t.Error("that is too far off")
		}
	}
}

// It writes a line, and asks what has changed for its person. Neither should take longer in a full shelter.
func BenchmarkALineInAShelter(b *testing.B) {
	for _, lines := range []int{1000, 100_000} {
		b.Run(fmt.Sprint(lines), func(b *testing.B) {
			var s *Store
			w := logtest.New(func(w *logtest.World) logtest.User { s = New(Config{Mail: noMail{}}, w.Log); return user{Store: s} })
			dice, cursors, written := rand.New(rand.NewPCG(1, 0)), map[mail.Tray]Cursor{}, 0
			line := func() {
				k := lineOf(dice, 1000, written)
				s.Commit(w.Now, Change{Put: []Put{{Key: k, Value: make([]byte, 200)}}}, func(error) {})
				rows, next, err := s.Changes(k.Owner, k.Table, cursors[k.Owner], 100)
				if cursors[k.Owner], written = next, written+1; len(rows) != 1 {
					b.Fatal(len(rows), err)
				}
				if written%10 == 0 {
					w.Wait(time.Millisecond)
				}
			}
			for range lines {
				line()
			}
			for b.Loop() {
				line()
			}
		})
	}
}

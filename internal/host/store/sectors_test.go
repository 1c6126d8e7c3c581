package store

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"harborline.example/voltmesh/internal/disk"
)

// Small writes to a friend's log go as sectors where the disk takes those, among writes of every other kind.
func TestSmallWritesAmongFailuresAndBoots(t *testing.T) {
	t.Parallel()
	random, failing := rand.New(rand.NewPCG(1, 5)), false
	r := (&rig{t: t, node: newNode(t), before: func(step, _ string) error {
		if step == "sync" && failing {
			failing = false
			return syscall.EFBIG
		}
		return nil
	}}).reopen()
	want, asSectors := content{first: 1}, 0
	for range 400 {
		records := [][]byte{noise(random, 1+random.IntN([]int{40, 700, 700, 6000}[random.IntN(4)]))}
		if r.log("clinic").tail.takesSectors(records) {
			asSectors++
		}
		switch random.IntN(30) {
		case 0:
			r.reopen()
		case 1:
			if failing = true; r.do("clinic", disk.Write{Append: records}) == nil {
				t.Fatal("the write did not fail")
			}
		default:
			r.add("clinic", records...)
			want.records = append(want.records, records...)
		}
	}
	if !contentOf(r, "clinic").equal(want) || !contentOf(r.reopen(), "clinic").equal(want) || r.Damage() != "" || asSectors < 200 {
		t.Error(contentOf(r, "clinic"), want, r.Damage(), asSectors)
	}
}

func TestALogPassesFourBillionRecords(t *testing.T) {
	t.Parallel()
	for _, first := range []uint64{1<<31 - 2, 1<<32 - 2} {
		r, records := start(t, newNode(t)), numbered(5, 100)
		r.logs[disk.Own] = log{name: disk.Own, first: first, next: first}
		r.add(disk.Own, records[:4]...)
		must(t, r.reopen().do(disk.Own, disk.Write{Append: records[4:], DropBelow: first + 3}))
		if r.reopen().expect(trusted); !contentOf(r, disk.Own).equal(content{first + 3, records[3:]}) {
			t.Error(contentOf(r, disk.Own))
		}
	}
}

package store

import (
	"strings"
	"sync/atomic"
	"testing"

	"harborline.example/voltmesh/internal/disk"
)

// The simulator charges a write for Write.Syncs, so a store that syncs more or less often must change that too.
func TestTheSimulatorChargesForTheSyncsThatTheStoreMakes(t *testing.T) {
	var syncs atomic.Int64
	r := (&rig{t: t, node: newNode(t), before: func(step, _ string) error {
		if strings.HasPrefix(step, "sync") {
			syncs.Add(1)
		}
		return nil
	}}).reopen()
	record := []byte("a record")
	for _, log := range []string{disk.Own, "friend"} {
		r.add(log, record) // begins a segment
		first, _ := r.Span(log)
		writes := []disk.Write{
			{Append: [][]byte{record}},
			{Append: [][]byte{record, make([]byte, 5000), record}},
			{Append: [][]byte{record}, DropBelow: first + 1},
			{Append: [][]byte{record}, Hint: true},
			{DropBelow: first + 2},
			{Replace: map[uint64][]byte{first + 3: []byte("replaced")}},
		}
		if log != disk.Own {
			writes = append(writes, disk.Write{Erase: true})
		}
		for i, w := range writes {
			syncs.Store(0)
			must(t, r.do(log, w))
			if made := int(syncs.Load()); made != w.Syncs() {
				t.Errorf("write %d to the log %s made %d syncs, and Write.Syncs says %d", i, log, made, w.Syncs())
			}
		}
	}
}

func TestAGrowingLogSyncsNoReserve(t *testing.T) {
	var syncs atomic.Int64
	r := (&rig{t: t, node: newNode(t), before: func(step, path string) error {
		if step == "sync" && strings.HasSuffix(path, reserveFile) {
			syncs.Add(1)
		}
		return nil
	}}).reopen()
	for range 16 {
		r.add(disk.Own, make([]byte, 60_000))
		r.space.tidying.Wait()
	}
	if syncs.Load() > 0 {
		t.Errorf("the reserve had %d syncs", syncs.Load())
	}
}

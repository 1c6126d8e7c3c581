package maillog

import (
	"runtime"
	"testing"

	"harborline.example/voltmesh/internal/disk"
)

// v0.5 let a log have so many before a router of 30 MiB died of them.
func TestAStartTakesLittleMemoryForEachBatch(t *testing.T) {
	const batches = 50_000
	memory := &disk.Memory{}
	l := newLog(memory)
	for range batches {
		l.AppendLazily(0, []byte{FirstKind})
		l.commit(0)
		memory.Complete(disk.Own)
		l.Synced(0, nil)
	}
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	l = newLog(memory)
	runtime.GC()
	runtime.ReadMemStats(&after)
	kept, all := (after.HeapAlloc-before.HeapAlloc)/batches, (after.TotalAlloc-before.TotalAlloc)/batches
	if len(l.row.Batches) != batches || kept > 150 || all > 360 {
		t.Errorf("each of %d batches took %d bytes, and keeps %d", len(l.row.Batches), all, kept)
	}
}

// A router near its limit would collect its garbage for each.
func TestATrimsDropCopiesNoIndex(t *testing.T) {
	memory := &disk.Memory{}
	l := newLog(memory)
	for range 100 {
		l.AppendLazily(0, []byte{FirstKind})
		l.disk.Filling = nil
	}
	if allocations := testing.AllocsPerRun(3, l.trimmer.drop); allocations > 0 {
		t.Errorf("it takes %.0f allocations", allocations)
	}
}

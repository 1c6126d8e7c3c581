package main

import (
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"harborline.example/voltmesh/internal/lab/prefetch"
)

const (
	heapPerNode  = 512 << 10 // with its garbage
	tightPercent = 35
	// Huge pages are slow to get, so a shorter run gains nothing by them.
	leastHugeHeap = 1 << 30
)

// prepareHeap has a simulation collect more often rather than outgrow its machine, unless GOMEMLIMIT has a limit for it.
func prepareHeap(nodes int) {
	limit := debug.SetMemoryLimit(-1)
	if all, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)(); err == nil && limit == math.MaxInt64 {
		limit = int64(min(all, math.MaxInt64)) / 5 * 4
		debug.SetMemoryLimit(limit)
	}
	// Garbage leaves holes among a cold start's lasting objects, which its later and larger tables cannot use.
	if int64(nodes)*heapPerNode > limit && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(tightPercent)
	}
	if size := min(int64(nodes)*heapPerNode, limit, math.MaxInt/4); size >= leastHugeHeap {
		prefetch.HugePages(int(size))
	}
}

// liveHeap is as of the last collection.
func liveHeap() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

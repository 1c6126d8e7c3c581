package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

func TestBusyNodeIsLentMemoryAndProcessorsAndGivesThemBack(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(quietPercent))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	await := func(want uint64, processors int, meanwhile func()) {
		t.Helper()
		percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for start := time.Now(); ; meanwhile() {
			if metrics.Read(percent); percent[0].Value.Uint64() == want && runtime.GOMAXPROCS(0) == processors {
				return
			}
			if time.Since(start) > 30*time.Second {
				t.Fatalf("the collector is at %d%% with %d processors, and not at %d%% with %d", percent[0].Value.Uint64(), runtime.GOMAXPROCS(0), want, processors)
			}
		}
	}
	c := &collector{quietProcessors: 1, busyProcessors: busyProcessors}
	c.watch()
	defer func() { // or it would go on setting the processors of later tests
		c.mu.Lock()
		defer c.mu.Unlock()
		c.quietProcessors, c.busyProcessors = 0, 0
	}()
	await(busyPercent, busyProcessors, runtime.GC)
	await(quietPercent, 1, func() { time.Sleep(10 * time.Millisecond) })
}

func TestALoanOfMemoryDoesNotGrowWithTheHeapWhileTheCollectorIsLate(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(quietPercent))
	defer debug.SetMemoryLimit(givenLimit)
	runtime.GC()
	read := func(name string) uint64 {
		sample := []metrics.Sample{{Name: name}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	lend()
	burst := make([]byte, 12<<20)
	runtime.GC()
	if live, goal := read("/gc/heap/live:bytes"), read("/gc/heap/goal:bytes"); goal > live*(100+quietPercent)/100+busyGarbage+busySlack {
		t.Errorf("a heap of %d MiB may grow to %d", live>>20, goal>>20)
	}
	runtime.KeepAlive(burst)
}

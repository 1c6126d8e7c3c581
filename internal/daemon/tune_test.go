package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

func TestBusyNodeIsLentMemoryAndGivesItBack(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(quietPercent))
	await := func(want uint64, meanwhile func()) {
		t.Helper()
		percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for start := time.Now(); ; meanwhile() {
			if metrics.Read(percent); percent[0].Value.Uint64() == want {
				return
			}
			if time.Since(start) > 30*time.Second {
				t.Fatalf("the collector is at %d%%, and not at %d%%", percent[0].Value.Uint64(), want)
			}
		}
	}
	new(collector).watch()
	await(busyPercent, runtime.GC)
	await(quietPercent, func() { time.Sleep(10 * time.Millisecond) })
}

package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/host/clock"
)

const (
	// quietPercent also sets the heap at which collection starts: 4 MiB times this share.
	quietPercent = 50

	// A node is busy from busyCycles collections within busySpan, until that long passes with none.
	busyCycles = 20
	busySpan   = time.Second
	// It may then have this much garbage. busyPercent keeps the heap at which collection starts within that too.
	busyGarbage = 16 << 20
	busyPercent = 100 * busyGarbage / (4 << 20)
	// busySlack keeps the limit that guards the loan from hastening an ordinary collection.
	busySlack = 6 << 20
	// It may use this many processors too, so that the API, the writes and the collector run beside the core.
	busyProcessors = 3
	// Each further processor has its own pages of every size, which a node with a lower memory limit cannot spare.
	roomForProcessors = 128 << 20
)

// TuneRuntime fits the Go runtime to a process that is one node: the core runs on one thread anyway, and routers have
// little memory. GOMAXPROCS and GOGC in the environment still have the last word.
func TuneRuntime() {
	clock.SlackenTimers()
	c := &collector{quietProcessors: runtime.GOMAXPROCS(0), busyProcessors: runtime.GOMAXPROCS(0)}
	if os.Getenv("GOMAXPROCS") == "" {
		c.quietProcessors, c.busyProcessors = 1, min(c.busyProcessors, busyProcessors)
		runtime.GOMAXPROCS(1)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(quietPercent)
		c.watch()
	}
}

// A collector lends a busy node memory, because a heap that suits a quiet one is collected a hundred times a second.
// It lends processors too. A quiet node has one, since waking a second costs more than the work that it would take over.
type collector struct {
	quietProcessors, busyProcessors int

	mu     sync.Mutex
	since  time.Time
	cycles int
	calm   *time.Timer // set while the node is busy
}

// watch has collected called after the next collection. An object with a pointer is never batched with others.
func (c *collector) watch() { runtime.AddCleanup(new(*int), (*collector).collected, c) }

func (c *collector) collected() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watch()
	if now := time.Now(); now.Sub(c.since) > busySpan {
		c.since, c.cycles = now, 0
	}
	if c.cycles++; c.calm != nil {
		c.calm.Reset(busySpan)
	} else if c.cycles >= busyCycles {
		c.calm = time.AfterFunc(busySpan, c.giveBack)
		if memoryLimit() >= roomForProcessors {
			runtime.GOMAXPROCS(c.busyProcessors)
		}
	} else {
		return
	}
	lend()
}

// lend fits the loan to the heap as the last collection left it.
func lend() {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(heap)
	live, traced := int64(heap[0].Value.Uint64()), int64(heap[1].Value.Uint64())
	// Remembered mail has no pointers, so it costs a collection nothing. It comes out of the loan, with its own garbage.
	garbage := busyGarbage - max(0, live-traced)*(100+quietPercent)/100
	percent, limit := min(max(100*garbage/(1+live), quietPercent), busyPercent), givenLimit
	if percent > quietPercent { // the next call can come a whole cycle late, when that share is of a much larger heap
		limit = min(limit, overhead()+live*(100+quietPercent)/100+busyGarbage+busySlack)
	}
	debug.SetMemoryLimit(limit)
	debug.SetGCPercent(int(percent))
}

// overhead is what counts towards the runtime's limit besides the heap's objects and free pages.
func overhead() (bytes int64) {
	const classes = "/memory/classes/"
	all := []metrics.Sample{{Name: classes + "total:bytes"}, {Name: classes + "heap/objects:bytes"}, {Name: classes + "heap/free:bytes"}, {Name: classes + "heap/released:bytes"}}
	metrics.Read(all)
	return int64(all[0].Value.Uint64() - all[1].Value.Uint64() - all[2].Value.Uint64() - all[3].Value.Uint64())
}

func (c *collector) giveBack() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calm, c.cycles = nil, 0
	runtime.GOMAXPROCS(c.quietProcessors)
	debug.SetGCPercent(quietPercent)
	debug.SetMemoryLimit(givenLimit)
	debug.FreeOSMemory()
}

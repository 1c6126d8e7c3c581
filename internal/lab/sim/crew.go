package sim

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// shardsPerWorker leaves a worker that finishes early something to take from the others.
	shardsPerWorker = 4
	// patience is how long a thread spins before it gives its core back. Waking it costs about as much.
	patience = 200 * time.Microsecond
)

// A crew runs all shards through one window, on several threads.
//
// Each worker has a lane of shards, which keeps their memory in its cache, and it takes from other lanes when its
// own is done. A window ends when its shards have run, not when every worker has reported, so a worker that the
// system has put aside holds nobody up unless it is in the middle of a shard. An idle worker soon exits and is
// started again on demand, so a crew needs no closing.
type crew struct {
	lanes    []lane
	end      time.Duration // of the current window; written before tickets is raised
	finished chan struct{}

	_       padding
	tickets atomic.Int64 // how many turns each lane has been granted, over all windows
	_       padding
	left    atomic.Int64 // shards that have not finished the current window
	_       padding
}

type lane struct {
	shards  []*shard
	taken   atomic.Int64 // turns taken, over all windows
	staffed atomic.Bool
	_       padding
}

func newCrew(shards []*shard) *crew {
	c := &crew{lanes: make([]lane, len(shards)/shardsPerWorker), finished: make(chan struct{}, 1)}
	for i := range c.lanes {
		c.lanes[i].shards = shards[i*shardsPerWorker:][:shardsPerWorker]
	}
	return c
}

// run handles every event that is due before end. The caller is the worker of the first lane.
func (c *crew) run(end time.Duration) {
	c.end = end
	c.left.Store(int64(len(c.lanes) * shardsPerWorker))
	tickets := c.tickets.Add(shardsPerWorker)
	for i := 1; i < len(c.lanes); i++ {
		if !c.lanes[i].staffed.Load() {
			c.lanes[i].staffed.Store(true)
			go c.work(i)
		}
	}
	c.sweep(0, tickets)
	spinUntil(func() bool { return len(c.finished) > 0 })
	<-c.finished
}

func (c *crew) work(home int) {
	defer c.lanes[home].staffed.Store(false)
	for swept := int64(0); spinUntil(func() bool { return c.tickets.Load() != swept }); {
		swept = c.tickets.Load()
		c.sweep(home, swept)
	}
}

// sweep takes every turn that is left. If tickets belongs to a window that has ended, none is.
func (c *crew) sweep(home int, tickets int64) {
	for i := range c.lanes {
		l := &c.lanes[(home+i)%len(c.lanes)]
		for turn := l.taken.Load(); turn < tickets; turn = l.taken.Load() {
			if !l.taken.CompareAndSwap(turn, turn+1) {
				continue
			}
			l.shards[turn%shardsPerWorker].run(c.end)
			if c.left.Add(-1) == 0 {
				c.finished <- struct{}{}
			}
		}
	}
}

// spinUntil reports whether ready came true before patience ran out.
func spinUntil(ready func() bool) bool {
	for start := time.Now(); time.Since(start) < patience; runtime.Gosched() {
		for range 10000 {
			if ready() {
				return true
			}
		}
	}
	return false
}

// inParallel calls do for 0 to n-1, on up to that many threads. It is for coarse work outside windows.
func inParallel(workers, n int, do func(i int)) {
	const batch = 32 // so that threads seldom write next to each other
	var taken atomic.Int64
	work := func() {
		for end := int(taken.Add(batch)); end-batch < n; end = int(taken.Add(batch)) {
			for i := end - batch; i < min(end, n); i++ {
				do(i)
			}
		}
	}
	var others sync.WaitGroup
	for range workers - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

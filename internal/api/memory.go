package api

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxMemory is the most that all calls together may hold in bodies and pages. It has room for three of the largest pages.
	maxMemory = 16 << 20
	// leastMemory is for a small router, and has room for three of its pages.
	leastMemory = maxMemory / 3
	// smallBody is not counted, so a short message never waits. A connection's own buffers are twice as large.
	smallBody = 4 << 10
	// slowTransfer is how long a client that is slow to send or to read may keep memory that others wait for.
	slowTransfer = 2 * time.Second
)

// A memory is shared by all calls, first come, first served.
type memory struct {
	size    int
	forMail int64 // see ShareMemory
	free    *semaphore.Weighted
	waiting atomic.Int32
	bodies  *memory // a smaller one for those of requests, or nil
}

func (m *memory) limit(size int) { m.size, m.free = size, semaphore.NewWeighted(int64(size)) }

// ShareMemory gives answers and the bodies of requests their parts of a node's memory for mail. It must come before the first
// call. A body that is under way is also in the log's next write and in its copies, so that part is small.
func (s *Server) ShareMemory(forMail int64) {
	s.memory.forMail = forMail
	s.memory.limit(int(min(max(forMail/2, leastMemory), maxMemory)))
	if share := forMail / 8; share < maxMemory {
		s.memory.bodies = new(memory)
		s.memory.bodies.limit(int(share))
	}
}

// A claim is the memory that one call holds.
type claim struct {
	from   *memory
	size   int
	client *http.ResponseController
}

type claimKey struct{}

func claimOf(r *http.Request) *claim { return r.Context().Value(claimKey{}).(*claim) }

// try adds to the claim if that needs no wait.
func (c *claim) try(size int) bool {
	ok := c.from.free.TryAcquire(int64(size))
	if ok {
		c.size += size
	}
	return ok
}

// take adds to the claim, which must be empty, or two calls could wait for each other. One that needs more than there is runs alone.
func (c *claim) take(ctx context.Context, size int) error {
	if size = min(size, c.from.size-c.size); c.try(size) {
		return nil
	}
	c.from.waiting.Add(1)
	defer c.from.waiting.Add(-1)
	if c.from.free.Acquire(ctx, int64(size)) != nil {
		return ErrStopping // or the client has gone, and hears nothing
	}
	c.size += size
	return nil
}

// takeForBody is take for that of the request.
func (c *claim) takeForBody(ctx context.Context, size int) error {
	if c.size == 0 && c.from.bodies != nil {
		c.from = c.from.bodies
	}
	return c.take(ctx, size)
}

// keep gives back all but that much.
func (c *claim) keep(size int) {
	if size < c.size {
		c.from.free.Release(int64(c.size - size))
		c.size = size
	}
}

// transfer runs something that waits for the client. It breaks the connection if that is slow while others wait.
func (c *claim) transfer(move func()) {
	if c.size <= smallBody {
		move()
		return
	}
	var mu sync.Mutex // guards timer, which is nil once the connection may be in another call
	var timer *time.Timer
	mu.Lock()
	timer = time.AfterFunc(slowTransfer, func() {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case timer == nil:
		case c.from.waiting.Load() == 0:
			timer.Reset(slowTransfer)
		default:
			c.client.SetReadDeadline(time.Now())
			c.client.SetWriteDeadline(time.Now())
		}
	})
	mu.Unlock()
	move()
	mu.Lock()
	defer mu.Unlock()
	timer.Stop()
	timer = nil
}

package api

import (
	"sync"
	"sync/atomic"
	"time"
)

// streamPatience is the longest that a phone holds up an acknowledgement.
const streamPatience = 2 * time.Second

// streams are the open subscriptions to mail. They only look at the inbox, so they would miss what a quicker program acknowledged.
type streams struct {
	mu    sync.Mutex
	desks map[*stream]Desk
}

type stream struct {
	idle    chan struct{}
	lagging atomic.Bool
}

func (s *streams) add(sub *subscription, at Desk) (remove func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.desks == nil {
		s.desks = map[*stream]Desk{}
	}
	one := &stream{idle: make(chan struct{})}
	s.desks[one], sub.idle = at, one.idle
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.desks, one)
		close(one.idle)
	}
}

// await returns once those of a desk have sent all its mail.
func (s *streams) await(at Desk) {
	var all sync.WaitGroup
	s.mu.Lock()
	for one, desk := range s.desks {
		if desk == at {
			all.Go(one.await)
		}
	}
	s.mu.Unlock()
	all.Wait()
}

// await gives up on a stream that takes too long, until that is found idle again.
func (s *stream) await() {
	select {
	case <-s.idle:
		s.lagging.Store(false)
	default:
	}
	patience := time.After(streamPatience)
	for i := 0; i < 2 && !s.lagging.Load(); i++ { // the first rest may follow a read from before the mail came
		select {
		case <-s.idle:
		case <-patience:
			s.lagging.Store(true)
			return
		}
	}
}

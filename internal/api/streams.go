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

// add takes nil for a person whom the node cannot look up yet. Her stream is then awaited with those of all desks, until it is placed.
func (s *streams) add(sub *subscription, at Desk) (remove func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.desks == nil {
		s.desks = map[*stream]Desk{}
	}
	one := &stream{idle: make(chan struct{})}
	s.desks[one], sub.idle = at, one.idle
	sub.place = func(at Desk) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.desks[one] = at
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.desks, one)
		close(one.idle)
	}
}

// AwaitPhones comes before an acknowledgement that the node makes itself.
func (s *Server) AwaitPhones(at Desk) { s.streams.await(at) }

// await returns once those of a desk have sent all its mail.
func (s *streams) await(at Desk) {
	var all sync.WaitGroup
	s.mu.Lock()
	for one, desk := range s.desks {
		if desk == at || desk == nil {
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

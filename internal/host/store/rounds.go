package store

import (
	"sync"

	"harborline.example/voltmesh/internal/disk"
)

// rounds run [disk.Rounds] on the writes' own goroutines. Whoever finds a sync due makes it for all.
type rounds struct {
	sync [2]func([]*seat) error // by step

	mu      sync.Mutex
	changed sync.Cond
	order   disk.Rounds[*seat]
	awaited int // the seats whose records the last sync took, and whose heads have yet to come
}

// A seat is one write's place in the rounds.
type seat struct {
	entry entry // for disk.Records
	head  head  // for disk.Heads

	done, awaited bool
	err           error
}

func newRounds(records, heads func([]*seat) error) *rounds {
	r := &rounds{sync: [...]func([]*seat) error{disk.Records: records, disk.Heads: heads}}
	r.changed.L = &r.mu
	return r
}

// wait returns the result of the step's next sync. The caller must leave in the end.
func (r *rounds) wait(step disk.Step, s *seat) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.order.Join(step, s)
	r.release(s)
	for s.done = false; !s.done; {
		if step, seats := r.order.Begin(); seats != nil {
			r.lead(step, seats)
		} else {
			r.changed.Wait()
		}
	}
	return s.err
}

func (r *rounds) lead(step disk.Step, seats []*seat) {
	r.mu.Unlock()
	err := r.sync[step](seats)
	r.mu.Lock()
	goOn := step == disk.Records && err == nil
	for _, s := range seats {
		s.done, s.awaited, s.err = true, goOn, err
	}
	if goOn {
		r.awaited = len(seats)
	} else {
		r.order.End()
	}
	r.changed.Broadcast()
}

func (r *rounds) leave(s *seat) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.release(s)
}

func (r *rounds) release(s *seat) {
	if !s.awaited {
		return
	}
	if s.awaited, r.awaited = false, r.awaited-1; r.awaited == 0 {
		r.order.End()
		r.changed.Broadcast()
	}
}

package store

import (
	"slices"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/disk"
)

// rounds run [disk.Rounds] on the writes' own goroutines. Whoever finds a sync due makes it for all.
//
// The next sync waits a moment for what the last one sets off: the heads of its records, or the writes that the node
// begins when it hears that others have ended. Those would otherwise just miss it, and wait for a whole further commit.
type rounds struct {
	sync [2]func([]*seat) error // by step

	mu      sync.Mutex
	changed sync.Cond
	order   disk.Rounds[*seat]
	awaited []*seat
	overdue *time.Timer
	took    time.Duration // the last sync
}

// A seat is one write's place in the rounds.
type seat struct {
	busy  bool  // another write was in flight as it began
	entry entry // for disk.Records
	head  head  // for disk.Heads

	done bool
	err  error
}

func newRounds(records, heads func([]*seat) error) *rounds {
	r := &rounds{sync: [...]func([]*seat) error{disk.Records: records, disk.Heads: heads}}
	r.changed.L = &r.mu
	return r
}

// expect is for a write that is about to begin.
func (r *rounds) expect(s *seat) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.awaited) > 0 {
		r.awaited = append(r.awaited, s)
	}
}

// pass lets the next sync go without a write.
func (r *rounds) pass(s *seat) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.release(func(other *seat) bool { return other == s })
}

// wait returns the result of the step's next sync.
func (r *rounds) wait(step disk.Step, s *seat) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.order.Join(step, s)
	r.release(func(other *seat) bool { return other == s })
	for s.done = false; !s.done; {
		if next, seats := r.order.Begin(); seats != nil && next == step {
			r.lead(next, seats)
			continue
		} else if seats != nil { // that one may hang, and this write need not
			go func() {
				r.mu.Lock()
				defer r.mu.Unlock()
				r.lead(next, seats)
			}()
		}
		if len(r.awaited) > 0 && r.overdue == nil {
			r.overdue = time.AfterFunc(r.took/4+time.Millisecond, r.passAll)
		}
		r.changed.Wait()
	}
	return s.err
}

// lead makes a sync. One of friends' records that takes far longer than the last loses its turn, or it could stop the own log.
func (r *rounds) lead(step disk.Step, seats []*seat) {
	began, hasTurn := time.Now(), true
	if step == disk.Records {
		defer time.AfterFunc(longestTurn+4*r.took, func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			if hasTurn {
				hasTurn = false
				r.order.SetAside()
				r.changed.Broadcast()
			}
		}).Stop()
	}
	r.mu.Unlock()
	err := r.sync[step](seats)
	r.mu.Lock()
	for _, s := range seats {
		s.done, s.err = true, err
	}
	if r.took = time.Since(began); hasTurn {
		r.awaited, hasTurn = seats, false
	} else {
		r.order.Returned()
	}
	r.changed.Broadcast()
}

func (r *rounds) passAll() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.release(func(*seat) bool { return true })
}

func (r *rounds) release(which func(*seat) bool) {
	if len(r.awaited) == 0 {
		return
	}
	if r.awaited = slices.DeleteFunc(r.awaited, which); len(r.awaited) > 0 {
		return
	}
	if r.overdue != nil {
		r.overdue.Stop()
		r.overdue = nil
	}
	r.order.End()
	r.changed.Broadcast()
}

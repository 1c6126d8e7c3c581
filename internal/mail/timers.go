package mail

import (
	"container/heap"
	"time"

	keeper "harborline.example/voltmesh/internal/oldkeeper"
	"harborline.example/voltmesh/internal/wire"
)

// A timer is embedded in what it wakes.
type timer struct {
	at   time.Duration
	slot int // one more than its index in the heap; 0 if it is not set
}

func (t *timer) alarm() *timer { return t }

func (t *timer) armed() bool { return t.slot != 0 }

// timers is a heap, earliest first.
type timers[T interface{ alarm() *timer }] []T

func (h timers[T]) Len() int           { return len(h) }
func (h timers[T]) Less(i, j int) bool { return h[i].alarm().at < h[j].alarm().at }

func (h timers[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].alarm().slot, h[j].alarm().slot = i+1, j+1
}

func (h *timers[T]) Push(x any) {
	*h = append(*h, x.(T))
	x.(T).alarm().slot = len(*h)
}

func (h *timers[T]) Pop() any {
	last := len(*h) - 1
	x := (*h)[last]
	clear((*h)[last:])
	*h, x.alarm().slot = (*h)[:last], 0
	return x
}

func (h *timers[T]) set(x T, at time.Duration) {
	t := x.alarm()
	if t.at = at; t.armed() {
		heap.Fix(h, t.slot-1)
	} else {
		heap.Push(h, x)
	}
}

func (h *timers[T]) stop(x T) {
	if t := x.alarm(); t.armed() {
		heap.Remove(h, t.slot-1)
	}
}

func (h timers[T]) next() time.Duration {
	if len(h) == 0 {
		return wire.Never
	}
	return h[0].alarm().at
}

func (h *timers[T]) pop() T { return heap.Pop(h).(T) }

// A waiter runs once its ticket has come far enough. The error is nil, except for a client's request that the
// disk refused.
type waiter struct {
	ticket keeper.Ticket
	since  time.Duration
	run    func(now time.Duration, err error)
}

// waiters are in the order of their tickets.
type waiters []waiter

// release runs the waiters up to that ticket, and reports whether there were any.
func (w *waiters) release(now time.Duration, through keeper.Ticket) (ran bool) {
	for len(*w) > 0 && (*w)[0].ticket <= through {
		run := (*w)[0].run
		(*w)[0] = waiter{}
		if *w = (*w)[1:]; len(*w) == 0 {
			*w = nil
		}
		run(now, nil)
		ran = true
	}
	return ran
}

// await runs something once every change so far has reached the level that w stands for.
func (b *Box) await(now time.Duration, w *waiters, run func(now time.Duration, err error)) {
	*w = append(*w, waiter{b.store.Ticket(), now, run})
}

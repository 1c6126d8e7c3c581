// Package timers keeps things in the order of their deadlines.
package timers

import (
	"container/heap"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A Timer is embedded in each thing. It is in one Heap at most.
type Timer struct {
	at    time.Duration
	place int // in the heap, plus 1
}

func (t *Timer) timer() *Timer { return t }

// IsSet reports whether it is in a Heap.
func (t *Timer) IsSet() bool { return t.place != 0 }

// Timed is a pointer to a thing that embeds a Timer.
type Timed interface{ timer() *Timer }

// A Heap's zero value is empty.
type Heap[T Timed] struct{ things things[T] }

// Set gives a thing its deadline. wire.Never takes it out.
func (h *Heap[T]) Set(thing T, at time.Duration) {
	t := thing.timer()
	t.at = at
	switch {
	case t.place == 0 && at != wire.Never:
		heap.Push(&h.things, thing)
	case t.place == 0:
	case at == wire.Never:
		heap.Remove(&h.things, t.place-1)
	default:
		heap.Fix(&h.things, t.place-1)
	}
}

// Hasten is like Set, but never puts a deadline off.
func (h *Heap[T]) Hasten(thing T, at time.Duration) {
	if t := thing.timer(); t.place == 0 || at < t.at {
		h.Set(thing, at)
	}
}

// Len is the number of things.
func (h *Heap[T]) Len() int { return len(h.things) }

// Next is the earliest deadline, or wire.Never.
func (h *Heap[T]) Next() time.Duration {
	if len(h.things) == 0 {
		return wire.Never
	}
	return h.things[0].timer().at
}

// Pop takes out the thing with the earliest deadline. There must be one.
func (h *Heap[T]) Pop() T { return heap.Pop(&h.things).(T) }

type things[T Timed] []T

func (s things[T]) Len() int           { return len(s) }
func (s things[T]) Less(i, j int) bool { return s[i].timer().at < s[j].timer().at }
func (s things[T]) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].timer().place, s[j].timer().place = i+1, j+1
}

func (s *things[T]) Push(thing any) {
	*s = append(*s, thing.(T))
	thing.(T).timer().place = len(*s)
}

func (s *things[T]) Pop() any {
	last := len(*s) - 1
	thing := (*s)[last]
	clear((*s)[last:])
	*s, thing.timer().place = (*s)[:last], 0
	return thing
}

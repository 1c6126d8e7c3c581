package rival

import "time"

// An agenda is a heap with the least key first. It is the inner loop of both the events and the searches, where
// container/heap would allocate for each item.
type agenda[T any] []keyed[T]

type keyed[T any] struct {
	key  time.Duration
	item T
}

func (a *agenda[T]) push(key time.Duration, item T) {
	h := append(*a, keyed[T]{})
	i := len(h) - 1
	for ; i > 0 && key < h[(i-1)/2].key; i = (i - 1) / 2 {
		h[i] = h[(i-1)/2]
	}
	h[i], *a = keyed[T]{key, item}, h
}

func (a *agenda[T]) pop() keyed[T] {
	h, size := *a, len(*a)-1
	first, last, i := h[0], h[size], 0
	for child := 1; child < size; i, child = child, 2*child+1 {
		if child+1 < size && h[child+1].key < h[child].key {
			child++
		}
		if h[child].key >= last.key {
			break
		}
		h[i] = h[child]
	}
	h[i], *a = last, h[:size]
	return first
}

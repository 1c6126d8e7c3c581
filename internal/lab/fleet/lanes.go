//go:build linux

package fleet

import (
	"maps"
	"slices"
)

// lanes keep work in order for each key, while different keys never wait for each other.
// One goroutine adds all the work. A lane is the channel that its newest work closes.
type lanes[K comparable] map[K]chan struct{}

// join returns a function that does the work once all that joined the lane before it is done.
func (l lanes[K]) join(key K, work func()) func() {
	wait, done := l.end(key), make(chan struct{})
	l[key] = done
	return func() {
		defer close(done)
		wait()
		work()
	}
}

// endAll returns a function that waits for the work that is in any lane now.
func (l lanes[K]) endAll() (wait func()) {
	lasts := slices.Collect(maps.Values(l))
	return func() {
		for _, last := range lasts {
			<-last
		}
	}
}

// end returns a function that waits for the work that is in a lane now.
func (l lanes[K]) end(key K) (wait func()) {
	last := l[key]
	return func() {
		if last != nil {
			<-last
		}
	}
}

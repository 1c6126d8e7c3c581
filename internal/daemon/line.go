package daemon

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/voltmesh/internal/apps/conversation"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// A line keeps the order of calls that send mail, while one of them waits outside the node: an alert for a start, or the
// page's message for its conversations too. Later calls for the same names wait behind that one.
type line struct {
	mu     sync.Mutex
	places []*place
	taken  atomic.Bool // so that plain offers need no lock while nobody waits
}

// A place is one call's. A nil one waits for nothing.
type place struct {
	names []identity.Name
	ahead []*place
	left  chan struct{}
	leave func()
}

// join gives a call its place, which it must leave.
func (l *line) join(names ...identity.Name) *place {
	p := &place{names: names, left: make(chan struct{})}
	p.leave = sync.OnceFunc(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.places = slices.DeleteFunc(l.places, func(other *place) bool { return other == p })
		l.taken.Store(len(l.places) > 0)
		close(p.left)
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	p.ahead = slices.DeleteFunc(slices.Clone(l.places), func(other *place) bool { return !p.meets(other) })
	l.places = append(l.places, p)
	l.taken.Store(true)
	return p
}

// meets reports whether two calls may have a name in common. Two lists are taken to.
func (p *place) meets(other *place) bool {
	if len(p.names) > 1 && len(other.names) > 1 {
		return true
	}
	return slices.ContainsFunc(p.names, func(a identity.Name) bool {
		return slices.ContainsFunc(other.names, func(b identity.Name) bool { return strings.EqualFold(string(a), string(b)) })
	})
}

// wait ends once the calls ahead have reached the node or given up, which each does within its own patience.
func (p *place) wait() {
	if p == nil {
		return
	}
	for _, other := range p.ahead {
		<-other.left
	}
	p.ahead = nil
}

// handOver has a call leave its place once the node has it. One that is told to come again keeps it.
func handOver[T any](p *place, start func(time.Duration, func(T, error))) func(time.Duration, func(T, error)) {
	if p == nil {
		return start
	}
	return func(now time.Duration, done func(T, error)) {
		again := false
		start(now, func(value T, err error) {
			again = err == conversation.ErrLoading || errors.As(err, new(*mail.Closed))
			done(value, err)
		})
		if !again {
			p.leave()
		}
	}
}

// offerInTurn is await for plain offers. The node keeps their order itself, so they need a place only behind another call.
func offerInTurn[T any](d *daemon, offers []mail.Offer, start func(time.Duration, func(T, error))) (T, error) {
	if !d.line.taken.Load() {
		return await(d, d.ended, start)
	}
	names := make([]identity.Name, len(offers))
	for i := range offers {
		names[i] = offers[i].To
	}
	began, p := d.clock.Now(), d.line.join(names...)
	if len(p.ahead) == 0 {
		p.leave()
		return await(d, d.ended, start)
	}
	defer p.leave()
	p.wait()
	return await(d, d.ended, handOver(p, unlessRevoked(d, began, start)))
}

// unlessRevoked is for a call that has waited since its token was checked.
func unlessRevoked[T any](d *daemon, since time.Duration, start func(time.Duration, func(T, error))) func(time.Duration, func(T, error)) {
	return func(now time.Duration, done func(T, error)) {
		if (host{d: d}).RevokedSince(now, since) {
			done(*new(T), &mail.Closed{Cause: "a token was found to be revoked while the call waited"})
		} else {
			start(now, done)
		}
	}
}

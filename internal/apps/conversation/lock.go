package conversation

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

// A book hangs once it has been locked for this many seconds. They are counted, so that a process that was paused does not
// blame its disk.
const hangTicks = 20

var errHangs = &mail.Closed{Cause: "its disk has not answered for 20 s about the conversations"}

// A lock is a mutex that is held while the disk is used, and so may never be let go.
type lock struct {
	mu        sync.Mutex
	unlocking func()
	turn      atomic.Uint64 // odd while it is held
	hungTurn  atomic.Uint64
}

func (l *lock) Lock() {
	l.mu.Lock()
	l.turn.Add(1)
}

func (l *lock) Unlock() {
	l.unlocking()
	l.turn.Add(1)
	l.mu.Unlock()
}

// Call makes a call of a book, and gives up on it if the disk hangs. The error is then context.Canceled, since it may yet
// be done. Later calls are refused until the disk answers.
func Call[T any](b *Book, call func() (T, error)) (none T, _ error) {
	turn := b.mu.turn.Load()
	if turn%2 == 1 && turn == b.mu.hungTurn.Load() {
		return none, errHangs
	}
	var value T
	failure, second := make(chan error, 1), time.NewTicker(time.Second)
	defer second.Stop()
	go func() {
		var err error
		value, err = call()
		failure <- err
	}()
	for ticks := 0; ticks < hangTicks; ticks++ {
		select {
		case err := <-failure:
			return value, err
		case <-second.C:
		}
		if now := b.mu.turn.Load(); now != turn || now%2 == 0 {
			turn, ticks = now, 0
		}
	}
	b.mu.hungTurn.Store(turn)
	return none, context.Canceled
}

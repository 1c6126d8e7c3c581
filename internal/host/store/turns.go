package store

import (
	"sync"
	"time"

	"harborline.example/voltmesh/internal/disk"
)

// Each write that waits for the disk takes a thread, and Go never ends one. All of a node's friends write as it starts.
// So those with a sync of their own take turns, and the node's own log waits for none of them.
// journal/writers-take-turns.md has the figures.
const (
	friendsWriters = 4
	// longestTurn ends the turn of a write that hangs, so that it stops no other. It also bounds what a slow disk loses.
	longestTurn = 200 * time.Millisecond
)

type turns chan struct{}

// take waits for a turn, and returns what ends it.
func (t turns) take(log string) (end func()) {
	if log == disk.Own {
		return func() {}
	}
	t <- struct{}{}
	giveBack := sync.OnceFunc(func() { <-t })
	overdue := time.AfterFunc(longestTurn, giveBack)
	return func() {
		overdue.Stop()
		giveBack()
	}
}

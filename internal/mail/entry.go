package mail

import (
	"cmp"
	"time"
)

// An Entry names a message's place in this node's inbox, for a client that frees it by itself.
type Entry [20]byte

// A Backlog is the messages of the inbox that a cursor has not passed.
type Backlog struct {
	Messages int
	Waited   time.Duration // since the first arrived
}

// AfterBoth returns the done of two calls. Once each has ended, it gives done the first error.
func AfterBoth(done func(error)) func(error) {
	var first error
	waiting := 2
	return func(err error) {
		if waiting, first = waiting-1, cmp.Or(first, err); waiting == 0 {
			done(first)
		}
	}
}

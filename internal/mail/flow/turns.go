package flow

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/wire"
)

const (
	firstTurns     = 8
	leastTurns     = 2
	mostSpareTurns = 32
)

// Turns is a window over all of a node's paths. Their own windows can't hold back a node that writes to hundreds of
// names behind one full link. So only some paths at once may wait for an answer, and the rest stand in line.
// The zero value is ready.
type Turns[T User] struct {
	extra   float64 // turns beyond firstTurns; negative if there are fewer
	held    int
	lines   [2][]T // for those that are not prompt, and those that are; some may have left
	last    int    // the line that was last served
	waiting int
	brief   int // of those, the ones that a single turn will do for
	bytes   int // that the line has to send

	markedAt time.Duration // the last mark that came while there was a line
}

// A User has a path, and embeds a Turn.
type User interface{ turn() *Turn }

// A Turn is embedded in each user of a path.
type Turn struct {
	// Prompt users have a line of their own, which gets every other turn.
	Prompt bool

	held, waiting bool
	listed        [2]bool
	bytes         int // that it stood in line with, less those sent since
	carried       int // in this turn
	all           int // that it has to send, while it is in line
}

func (t *Turn) turn() *Turn { return t }

// Owed reports whether it has a turn, and has not yet sent all that it stood in line with.
func (t *Turn) Owed() bool { return t.held && t.bytes > overhead }

func (t *Turn) brief() int { return int(wire.Bit(t.all <= firstWindow, 1)) }

// InLine reports whether it waits for a turn.
func (t *Turn) InLine() bool { return t.waiting }

func (t *Turns[T]) free() bool { return float64(t.held) < firstTurns+t.extra }

// Short reports whether nobody is in line.
func (t *Turns[T]) Short() bool { return t.waiting == 0 }

// Pressed reports whether there has lately been a line because of a long queue.
func (t *Turns[T]) Pressed(now time.Duration) bool { return recent(now, t.markedAt) }

// Take reports whether the user has a turn. If not, it is in line until Next returns it.
// It has that many bytes to send, of which only as many count as one turn takes.
func (t *Turns[T]) Take(user T, bytes int) bool {
	u := user.turn()
	if !u.held && t.waiting == 0 && t.free() {
		u.held, t.held = true, t.held+1
	}
	if u.held {
		return true
	}
	if i := wire.Bit(u.Prompt, 1); !u.listed[i] {
		u.listed[i], t.lines[i] = true, append(t.lines[i], user)
	}
	t.Leave(user)
	u.waiting, u.bytes = true, min(bytes, firstWindow)
	u.all, t.bytes = bytes, t.bytes+bytes
	t.waiting, t.brief = t.waiting+1, t.brief+u.brief()
	return false
}

// Share is a user's part of the bytes that stand in line, which are behind those that have turns.
func (t *Turns[T]) Share(user T) int {
	if !user.turn().held {
		return 0
	}
	return t.bytes / t.held
}

// Extend lets a turn last for that many more bytes, which end a letter, unless a brief user waits.
// Large letters that went by turns would all end late. But a turn ends, even if its letter never does or more follow it.
func (t *Turns[T]) Extend(user T, bytes int) {
	if u := user.turn(); u.held && t.brief == 0 && u.carried < Cost(mail.MaxBody) {
		u.bytes = max(u.bytes, min(bytes, firstWindow))
	}
}

// Carried counts a datagram with a payload of that size.
func (t *Turn) Carried(size int) {
	if t.held {
		t.bytes, t.carried = t.bytes-size-overhead, t.carried+size
	}
}

// Next gives a turn to the first in line, if one is free.
func (t *Turns[T]) Next() (user T, ok bool) {
	for len(t.lines[0])+len(t.lines[1]) > 0 && (t.free() || t.waiting == 0) {
		i := 1 - t.last
		if len(t.lines[i]) == 0 {
			i = t.last
		}
		user, t.lines[i] = t.lines[i][0], t.lines[i][1:]
		u := user.turn()
		if u.listed[i] = false; u.waiting {
			t.last = i
			bytes := u.bytes
			t.Leave(user)
			u.held, u.bytes, t.held = true, bytes, t.held+1
			return user, true
		}
	}
	return user, false
}

// Leave gives up a turn, or a place in line.
func (t *Turns[T]) Leave(user T) {
	u := user.turn()
	if u.held {
		t.held--
	}
	if u.waiting {
		t.waiting, t.brief, t.bytes = t.waiting-1, t.brief-u.brief(), t.bytes-u.all
	}
	u.held, u.waiting, u.bytes, u.carried = false, false, 0, 0
}

// End is for a path that has been answered, or has been silent for too long. Its turn ends unless it is owed more.
func (t *Turns[T]) End(now time.Duration, user T, congested bool) {
	if !user.turn().held {
		return
	}
	if congested {
		t.Mark(now, user)
	}
	if !user.turn().Owed() {
		t.Leave(user)
	}
	switch {
	case congested:
	case t.waiting > 0 && t.Pressed(now):
		t.extra += 0.5 / (firstTurns + t.extra)
	case t.waiting > 0:
		t.extra++
	case t.held == 0 && !t.Pressed(now):
		t.extra = max(0, t.extra-1)
	}
	if t.waiting == 0 { // names that are off get through any line, so the turns that they have won say nothing of the way
		t.extra = min(t.extra, float64(t.held+mostSpareTurns))
	}
}

// Mark says that a path has met a long queue.
func (t *Turns[T]) Mark(now time.Duration, user T) {
	if !user.turn().held || t.waiting == 0 && t.held <= leastTurns {
		return
	}
	if !t.Pressed(now) {
		t.extra = (t.extra - firstTurns) / 2
	}
	t.markedAt, t.extra = now, max(t.extra-(1-decrease), leastTurns-firstTurns)
}

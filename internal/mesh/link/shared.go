package link

import (
	"slices"
	"time"
)

// lateLinks is how many links must agree before what they see is put down to something that they share.
const lateLinks = 3

// latest has the last reading of each of the last few links to give one, newest first.
type latest [lateLinks]reading

type reading struct {
	slot   int
	length time.Duration
}

func (l *latest) add(slot int, length time.Duration) {
	i := slices.IndexFunc(l[:lateLinks-1], func(r reading) bool { return r.slot == slot })
	if i < 0 {
		i = lateLinks - 1
	}
	copy(l[1:i+1], l[:i])
	l[0] = reading{slot, length}
}

func (l *latest) least() time.Duration {
	least := l[0].length
	for _, r := range l {
		least = min(least, r.length)
	}
	return least
}

// turns is a line of links that wait for something that they share.
type turns struct {
	waiting []int // slots
	turn    int   // the slot whose turn it is, or -1
}

// admit reports whether a link may go now. If not, it joins the line.
func (t *turns) admit(slot int, room bool) bool {
	if room && (len(t.waiting) == 0 || t.turn == slot) {
		t.turn = -1
		return true
	}
	if !slices.Contains(t.waiting, slot) {
		t.waiting = append(t.waiting, slot)
	}
	return false
}

// takeTurns lets the links that wait go, while there is room.
func (s *Set) takeTurns(now time.Duration, t *turns, room func() bool) {
	for len(t.waiting) > 0 && room() {
		t.turn = t.waiting[0]
		t.waiting = slices.Delete(t.waiting, 0, 1)
		s.advance(now, t.turn)
		t.turn = -1
	}
}

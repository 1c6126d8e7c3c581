package radio

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/wire"
)

// A Frame is a packet on a medium, with whatever its user wants to have back once it is sent.
type Frame[T any] struct {
	Sender   int // its place in the medium's Nodes
	Packet   []byte
	Tag      T
	Collided bool // so nobody hears it
}

// A Medium decides when the frames of several modems are on the air. All of them hear each other.
//
// They sense the carrier as a KISS modem does. One with a frame waits until it hears no other. It then keys up by chance, or
// waits for a slot and listens again. It cannot hear one that keyed up less than a slot ago, and frames that overlap are
// all lost. Without slots, the modems take turns instead. It is not safe for concurrent use.
type Medium[T any] struct {
	scenario.Medium
	Meter *Meter

	modems    []modem[T]
	active    []*modem[T] // those with frames, in the order of their turns
	busyUntil time.Duration
	dice      *rand.Rand
}

type modemState uint8

const (
	listening modemState = iota // at due, it listens and may key up
	sending                     // its first frame, until due
)

type modem[T any] struct {
	queue []Frame[T]
	state modemState
	due   time.Duration
	keyed time.Duration // when its transmission began
	sent  int           // frames in that
}

// NewMedium returns an idle one. The same seed and the same frames give the same collisions.
func NewMedium[T any](m scenario.Medium, seed uint64) *Medium[T] {
	return &Medium[T]{Medium: m, modems: make([]modem[T], len(m.Nodes)), dice: rand.New(rand.NewPCG(wire.Mix(seed), wire.Mix(^seed)))}
}

// Full reports whether a modem has no room for another frame.
func (m *Medium[T]) Full(sender int) bool { return len(m.modems[sender].queue) >= m.Queue }

// Offer gives a copy of a packet to a modem that is not full. The time never goes back, and is not past Next.
func (m *Medium[T]) Offer(now time.Duration, sender int, packet []byte, tag T) {
	r := &m.modems[sender]
	if r.queue = append(r.queue, Frame[T]{Sender: sender, Packet: bytes.Clone(packet), Tag: tag}); len(r.queue) == 1 {
		m.contend(now, r)
	}
}

// contend has a modem with frames try for the channel.
func (m *Medium[T]) contend(now time.Duration, r *modem[T]) {
	m.active, r.state, r.due = append(m.active, r), listening, now
	if m.Slot == 0 {
		r.due = wire.Never
		m.passTurn(now)
	}
}

// passTurn lets the first in line send, unless it does already.
func (m *Medium[T]) passTurn(now time.Duration) {
	if len(m.active) > 0 && m.active[0].state == listening {
		m.keyUp(now, m.active[0])
	}
}

// Next says when Step is due, or wire.Never, and for which modem.
func (m *Medium[T]) Next() (at time.Duration, sender int) {
	if r := m.next(); r != nil {
		return r.due, r.queue[0].Sender
	}
	return wire.Never, 0
}

// next puts the end of a frame before a modem that listens at the same time.
func (m *Medium[T]) next() (first *modem[T]) {
	for _, r := range m.active {
		if first == nil || r.due < first.due || r.due == first.due && r.state == sending && first.state == listening {
			first = r
		}
	}
	return first
}

// Step does what is due at Next. If that is the end of a frame, it returns the frame.
func (m *Medium[T]) Step() (f Frame[T], ended bool) {
	r := m.next()
	now := r.due
	if r.state == listening {
		m.listen(now, r)
		return f, false
	}
	f, r.queue = r.queue[0], r.queue[1:]
	if f.Collided {
		m.Meter.Note(now, func(a *report.Air) { a.Collided++ })
	}
	if len(r.queue) > 0 && r.sent < m.Burst {
		m.send(now, r, 0)
		return f, true
	}
	m.active = slices.DeleteFunc(m.active, func(other *modem[T]) bool { return other == r })
	if len(r.queue) > 0 {
		m.contend(now, r)
	} else if m.Slot == 0 {
		m.passTurn(now)
	}
	return f, true
}

func (m *Medium[T]) listen(now time.Duration, r *modem[T]) {
	for _, other := range m.active {
		if other.state == sending && other.keyed+m.Slot <= now {
			r.due = max(r.due, other.due)
		}
	}
	switch {
	case r.due > now:
	case m.dice.IntN(256) <= m.Persist:
		m.keyUp(now, r)
	default:
		r.due += m.Slot
	}
}

func (m *Medium[T]) keyUp(now time.Duration, r *modem[T]) {
	r.keyed, r.sent = now, 0
	m.send(now, r, m.KeyUp)
}

func (m *Medium[T]) send(now time.Duration, r *modem[T], keyUp time.Duration) {
	f := &r.queue[0]
	size := len(f.Packet) + m.Overhead()
	r.state, r.due, r.sent = sending, now+keyUp+m.Sending(size), r.sent+1
	for _, other := range m.active {
		if other != r && other.state == sending && other.due > now {
			f.Collided, other.queue[0].Collided = true, true
		}
	}
	m.Meter.sent(now, f.Packet, size, max(0, r.due-max(now, m.busyUntil)))
	m.busyUntil = max(m.busyUntil, r.due)
}

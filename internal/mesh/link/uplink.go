package link

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// All of a node's links may leave by one slow modem with a deep queue. Each link's least window would then be too much,
// and the node's acknowledgements would wait for seconds behind its own parcels. So the links share one more window,
// on the bytes that may still be in such a queue: those sent after the last packet that any link has had answered.
//
// It shrinks while the last three links to answer were all late. A busy processor makes them late too, but does so
// even for a packet that had nothing ahead of it, and that much is allowed for. So does another program's upload, so the
// window keeps what the uplink has been shown to carry in uplinkQueue.
const (
	firstUplinkWindow = 4 * MaxPacket
	uplinkQueue       = 100 * time.Millisecond
	// On a shared channel other nodes' packets are ahead of even the first, so only the rate excuses a queue of this length.
	deepQueue = 500 * time.Millisecond
)

type uplink struct {
	sent, left int64 // bytes of flights so far, and how many of them are known to have left
	window     int
	latest     latest // how late flights were
	unqueued   Fading // the lateness of packets that had nothing ahead of them
	rate       uplinkRate
	turns      // of one parcel
}

func (u *uplink) queued() int { return int(u.sent - u.left) }

func (u *uplink) room() bool { return u.queued() < u.window }

// stuck reports whether the window is full, and no timer runs that would open it.
func (s *Set) stuck() bool {
	if s.uplink.room() {
		return false
	}
	for l := range s.All() {
		if l.session != nil && slices.ContainsFunc(l.session.flights, func(f flight) bool { return f.awaited() && f.offset > s.uplink.left }) {
			return false
		}
	}
	return true
}

// admits reports whether a link may send a parcel. If not, it is given a turn later.
func (u *uplink) admits(slot int) bool { return u.admit(slot, u.room()) }

// crowded reports whether a parcel of that size should ask for an answer, so that the window does not fill.
func (u *uplink) crowded(size int) bool { return 2*(u.queued()+size+Overhead) > u.window }

// launched counts a flight.
func (u *uplink) launched(f *flight) {
	f.first = u.queued() < pingBytes*lateLinks
	u.sent += int64(f.size + Overhead)
	f.offset, f.filling = u.sent, 4*u.queued() >= u.window
}

// gone takes a flight that was answered, or is overdue.
func (u *uplink) gone(f *flight) { u.left = max(u.left, f.offset) }

// answered adapts the window to how late a flight was, and to the queue that all links meet.
func (u *uplink) answered(now time.Duration, slot int, f *flight, bytes int, late, queue time.Duration) {
	u.latest.add(slot, late)
	unqueued := u.unqueued.Left(now, lagHalfLife)
	if f.first && late > unqueued {
		unqueued, u.unqueued = late, Fading{late, now}
	}
	switch harmless := u.rate.carries(now, uplinkQueue); {
	case u.window > harmless && (u.latest.least() > uplinkQueue+unqueued || queue > deepQueue):
		u.window = max(1, harmless, u.window-max(f.size+Overhead, u.window/8))
	case f.filling:
		u.window += bytes
	}
}

// Crowding is how far the round trips of all links exceed their least, beyond what a thin link's own packets explain.
// A node with one link cannot see that it shares a channel in any other way.
func (s *Set) Crowding() time.Duration {
	const usual = 500 * time.Millisecond
	least := wire.Never
	for l := range s.All() {
		if l.state.InCircuit() {
			least = min(least, l.meter.timeout()-l.meter.base())
		}
	}
	if least == wire.Never {
		return 0
	}
	return max(0, least-usual)
}

package link

import (
	"cmp"
	"math/bits"
	"time"
)

// An uplink can be so narrow that even one parcel of each link holds it for many seconds. Nobody says so, but its queue shows:
// answers on all links are late, and come in the order in which their packets were sent. The bytes between two of those then
// give its rate, and a [medium] schedules all links that are no radios. They keep their own timers and measurements.
//
// That rate creeps up while it is used, until the queue shows again. So a wrong guess ends by itself.
type narrowUplink struct {
	*medium               // nil unless the uplink is taken to be narrow
	shownAt time.Duration // by a queue
	emitted int64         // bytes so far, with headers
	queue   queueRun
}

// A queueRun is a row of answers whose packets have all stood in one queue.
type queueRun struct {
	first, last departure
	links       uint64 // by slot
	answers     int
}

// A departure says that so many bytes had left at that time.
type departure struct {
	at    time.Duration
	bytes int64
}

const (
	widestNarrowUplink = 48_000 // bit/s
	leastNarrowUplink  = 1000
	narrowMemory       = time.Hour
	// narrowBeat is the gap between pings on all of its links. A NAT would forget a link that paused for much longer.
	narrowBeat = 20 * time.Second
	// The rate doubles in about this much time with a backlog.
	creepTime = time.Minute

	leastQueue      = 150 * time.Millisecond
	leastRun        = 3 * time.Second
	leastRunAnswers = 6
)

// scheduler is the medium on which the link's session takes turns, or nil.
func (l *Link) scheduler() *medium {
	if l.session == nil {
		return nil
	}
	return l.queue()
}

func (l *Link) behindNarrowUplink() bool { return l.set.narrow.medium != nil && !isRadio(l.Address()) }

// SharesQueue reports whether the link's packets wait with those of the node's other links, for a radio channel or a narrow uplink.
func (l *Link) SharesQueue() bool { return l.Shared() || l.behindNarrowUplink() }

// queue is the medium for which the link's packets wait, or would if it had a session. It is nil if there is none.
func (l *Link) queue() *medium { return cmp.Or(l.set.mediumOf(l.Address()), l.set.narrow.medium) }

// emitByUplink counts a packet that goes by no radio.
func (s *Set) emitByUplink(now time.Duration, size int) {
	n := &s.narrow
	if n.emitted += int64(size); n.medium == nil {
		return
	}
	air := n.OnAir(size)
	n.noteSound(now)
	n.noteSpell(now)
	if now <= n.free+pacingLeeway {
		n.BitPerS += int(time.Duration(n.BitPerS)*air/creepTime) + 1
	}
	n.free = max(n.free, now) + air
	if n.BitPerS > widestNarrowUplink || now > n.shownAt+narrowMemory {
		n.medium = nil
	}
}

// reviewUplink takes an answer that left the friend at that time, and was that much later than the link's delay explains.
func (l *Link) reviewUplink(at, late time.Duration, f *flight) {
	n, d := &l.set.narrow, departure{at - l.meter.base(), f.emitted}
	r := &n.queue
	if n.medium != nil && at-f.givenAt < n.OnAir(f.size+Overhead)/2 { // it has become far wider
		n.medium = nil
	}
	switch {
	case late < leastQueue:
		*r = queueRun{}
		return
	case r.answers == 0 || d.bytes < r.last.bytes || f.givenAt > r.last.at:
		*r = queueRun{first: d}
	}
	r.last, r.links, r.answers = d, r.links|1<<l.Slot, r.answers+1
	span := d.at - r.first.at
	if span < leastRun || r.answers < leastRunAnswers || bits.OnesCount64(r.links) < lateLinks {
		return
	}
	rate := max(leastNarrowUplink, int(time.Duration(d.bytes-r.first.bytes)*8*time.Second/span))
	if *r = (queueRun{}); rate > widestNarrowUplink {
		return
	}
	if n.medium == nil {
		n.medium = &medium{Transport: Transport{MTU: MaxPacket}}
	}
	n.links = len(l.set.links)
	n.BitPerS, n.shownAt = rate*7/8, at
}

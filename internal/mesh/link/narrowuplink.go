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
// That rate creeps up while it is used, until the queue shows again. So a wrong guess ends by itself. It rushes up while packets
// cross far sooner than it allows. One such packet proves little, since a shaper lets a few through at once.
type narrowUplink struct {
	*medium                  // nil unless the uplink is taken to be narrow
	clearAt    time.Duration // parcels wait until then, for the queue in the modem
	shownAt    time.Duration // by a queue
	emitted    int64         // bytes so far, with headers
	queue      queueRun
	beforeRush int // the rate from which it rushes up, or 0
}

// A queueRun is a row of answers whose packets have all stood in one queue.
type queueRun struct {
	first, last departure
	beganAt     time.Duration // when the first was answered
	links       uint64        // by slot
	answers     int
}

const (
	widestNarrowUplink = 48_000 // bit/s
	leastNarrowUplink  = 1000
	narrowMemory       = time.Hour
	// narrowBeat is the gap between pings on all of its links. A NAT would forget a link that paused for much longer.
	narrowBeat = 20 * time.Second
	// The rate doubles in about this much time with a backlog, or in about two thirds of these bytes in a rush.
	creepTime = time.Minute
	rushBytes = 3 * mtu
	// narrowQueue may stand in the modem. It covers an error in a link's delay.
	narrowQueue = 500 * time.Millisecond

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
	if n.clearAt > now {
		n.clearAt += air
	}
	if n.BitPerS > widestNarrowUplink || now > n.shownAt+narrowMemory {
		n.medium = nil
	}
}

// follow takes the departure of a packet of that size. What was sent behind it leaves no sooner, so parcels wait for a
// queue that stands in the modem. Pings and answers do not: on a shared channel it may be others', and the links would die.
func (n *narrowUplink) follow(now time.Duration, d departure, size int) {
	switch took, air := d.at-d.givenAt, n.OnAir(size); {
	case took < air/2 && now <= n.free:
		n.beforeRush = cmp.Or(n.beforeRush, n.BitPerS)
		n.BitPerS += n.BitPerS * size / rushBytes
	case took > air+leastQueue && n.beforeRush != 0:
		n.BitPerS, n.beforeRush = n.beforeRush, 0
	}
	n.clearAt = d.at + n.OnAir(int(n.emitted-d.bytes)) - narrowQueue
}

// reviewUplink takes an answer that left the friend at that time, and was that much later than the link's delay explains.
func (l *Link) reviewUplink(now, at, late time.Duration, f *flight) {
	n, d := &l.set.narrow, departure{at - l.meter.base(), f.givenAt, f.emitted}
	r := &n.queue
	l.set.uplink.rate.departed(now, d)
	if n.medium != nil {
		n.follow(now, d, f.size+Overhead)
	}
	switch {
	case late < leastQueue:
		*r = queueRun{}
		return
	case r.answers == 0 || d.bytes < r.last.bytes || f.givenAt > r.last.at:
		*r = queueRun{first: d, beganAt: at}
	}
	r.last, r.links, r.answers = d, r.links|1<<l.Slot, r.answers+1
	span := at - r.beganAt // with the links' delays, which can be seconds too long if they began in this queue
	if span < leastRun || r.answers < leastRunAnswers || bits.OnesCount64(r.links) < lateLinks {
		return
	}
	rate := max(leastNarrowUplink, int(time.Duration(d.bytes-r.first.bytes)*8*time.Second/span))
	grew := span-span/16 > d.givenAt-r.first.givenAt
	if *r = (queueRun{}); rate > widestNarrowUplink || l.set.uplink.rate.bitPerS() > 2*widestNarrowUplink {
		return
	}
	if n.medium == nil {
		n.medium, n.beforeRush = &medium{Transport: Transport{MTU: MaxPacket}}, 0
	}
	if rate -= rate / 8; !grew { // so the pace was not too high, and the queue may be another program's
		rate = max(rate, cmp.Or(n.beforeRush, n.BitPerS))
	}
	n.links, n.BitPerS, n.beforeRush, n.shownAt = len(l.set.links), rate, 0, at
}

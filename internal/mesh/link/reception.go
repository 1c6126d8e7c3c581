package link

import (
	"cmp"
	"math/bits"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A grade says whether a link loses far more than half of its packets in one direction. The meter is too slow to
// tell: its memory is long, and one answer to a whole burst passes for a success. But the receiver sees each loss,
// as a gap in the packet numbers. It grades what it hears, and every frame tells the sender.
type grade uint8

const (
	fair grade = iota
	// A poor link does not wait for each answer. That moves its parcels, and soon shows if it is worse, or good again.
	poor
	// A ruined link is taken to lose ruinedLoss. It leaves the circuit, unless the rest still makes a usual radio.
	ruined
)

// Grades go by the mean gap, which is 1 at a loss of a half, 2.3 at 0.7, 4 at 0.8 and 9 at 0.9.
const (
	soundUntil              = 0.4
	poorFrom, poorUntil     = 1.8, 1.2
	ruinedFrom, ruinedUntil = 4, 2.5
	gapMemory               = 16 // packets that arrive
	longestGap              = 16 // an outage counts for no more than this

	// So many packets in a row, at a loss of 0.8, have a chance of 1 in 80,000. The link has mended, whatever its past.
	mendedAfter = 7

	// A grade takes a dozen packets, which a ruined link needs long for. Meanwhile one lucky answer must not bring it back
	// into the circuit, so once two of three packets have come after this gap, it stays out until gaps have fallen short
	// of it by fullSuspicion in all. That takes three packets at least.
	// The answer that does bring it back may be the first of those three, so the rule holds until the others have come.
	sparseGap     = 3
	sparseSpan    = 3
	fullSuspicion = 2*sparseGap + 1

	// ruinedAfter gives the sender time to find out whether it is only sending too fast.
	ruinedAfter = 2 * time.Second

	ruinedLoss   = 0.9
	ruinedWindow = 32 * MaxPacket // each parcel waits for many tries
	retryGap     = 80 * time.Millisecond
	// slowKbitPerS stands for an unknown rate where too high a guess would overflow the link.
	slowKbitPerS = 64
)

// A reception grades the direction from the friend. It outlives sessions.
type reception struct {
	gap       float64
	sparse    uint8 // a bit for each of the latest packets that came after a gap of sparseGap or more
	suspicion int   // above 0 while the link is suspect
	probation int   // above 0 while the packet that brought the link back is among the latest
	unbroken  int   // packets in a row with no gap
	grade     grade
	badSince  time.Duration // when the gap last passed ruinedUntil
}

// arrived takes a new packet's number, and the highest before it. A late packet makes up for its gap.
func (r *reception) arrived(now time.Duration, number, newest uint32) {
	gap := max(-1, min(int64(number)-int64(newest)-1, longestGap))
	r.gap += (float64(gap) - r.gap) / gapMemory
	r.sparse = (r.sparse<<1 | wire.Bit(gap >= sparseGap, 1)) & (1<<sparseSpan - 1)
	r.probation = max(0, r.probation-1)
	if r.suspicion > 0 {
		r.suspicion = int(min(int64(r.suspicion)+gap-sparseGap, fullSuspicion))
	} else if r.sparse&1 == 1 && bits.OnesCount8(r.sparse) > 1 {
		r.suspicion = fullSuspicion
	}
	r.unbroken = min(r.unbroken+1, mendedAfter)
	if gap > 0 {
		r.unbroken = 0
	}
	if r.unbroken >= mendedAfter {
		r.gap = min(r.gap, ruinedUntil)
	}
	if r.gap <= ruinedUntil {
		r.badSince = now
	}
	switch {
	case r.gap > ruinedFrom && now-r.badSince > ruinedAfter || r.grade == ruined && r.gap > ruinedUntil:
		r.grade = ruined
	case r.gap > poorFrom || r.grade != fair && r.gap > poorUntil:
		r.grade = poor
	default:
		r.grade = fair
	}
}

// Ruined reports whether the link loses far more than half of its packets.
func (l *Link) Ruined() bool { return l.meter.grade == ruined }

// underSuspicion reports whether the link is kept out only until more packets have been heard, which it must then ask for.
func (l *Link) underSuspicion(now time.Duration) bool {
	return l.state == Out && l.reception.suspicion > 0 && l.meter.grade != ruined && !l.interrupted(now)
}

func (l *Link) tooLossy() bool {
	suspect := l.meter.grade == ruined || (l.state == Out || l.reception.probation > 0) && l.reception.suspicion > 0
	return l.meter.failureRate() > worstFailureRate || suspect && float64(l.pacer.usable())*(1-ruinedLoss) < assumedKbitPerS
}

// window is how many bytes may be unacknowledged.
func (l *Link) window() int {
	if l.meter.grade == ruined && l.state.InCircuit() {
		return max(l.pacer.window, ruinedWindow)
	}
	return l.pacer.window
}

// hasty reports whether the link resends without waiting for each answer.
func (l *Link) hasty() bool {
	return l.meter.grade != fair && l.state.InCircuit() && !l.slowWire() && !l.fallen() && l.medium() == nil
}

// unlikelyMisses is the meter's, unless tries come far more often than answers can.
func (l *Link) unlikelyMisses(chance float64) int {
	if l.hasty() {
		return mostMisses
	}
	return l.meter.unlikelyMisses(chance)
}

// retryAfter is how long a packet waits for its answer before it is sent again.
func (l *Link) retryAfter(now time.Duration) time.Duration {
	timeout := max(l.meter.timeout(), min(l.meter.surprise.rtt, leastOverdue))
	if l.hasty() {
		timeout = min(timeout, retryGap+2*airtime(l.session.inFlight, cmp.Or(l.pacer.usable(), slowKbitPerS)))
		return timeout + 3*l.set.Lag(now)
	}
	return max(timeout, l.meter.base()+3*l.set.Lag(now))
}

package directory

import (
	"math"
	"slices"
	"time"
)

// A landmark of 891f273 knows no groups, and copies every page from its neighbours. So while there is one, every book
// stays whole. Its neighbours can tell it by its news. They take a lease, and all news passes on the
// minutes that are left of that.
const (
	wholeLease = 20 * time.Minute
	// Such a landmark can find no more names than this anyway.
	largestWhole = 1 << 17
)

func (b *book) staysWhole(now time.Duration) bool {
	return now < b.wholeUntil && b.grouping.size <= largestWhole
}

func (b *book) minutesWhole(now time.Duration) byte {
	return byte(max(0, b.wholeUntil-now) / time.Minute)
}

func (b *book) stayWhole(now time.Duration, minutes byte) {
	until := now + min(time.Duration(minutes)*time.Minute, wholeLease)
	if until < max(now, b.wholeUntil)+time.Minute {
		return
	}
	if b.wholeUntil = until; b.grouping.wanted > 0 {
		for _, n := range b.copier.neighbours {
			n.owed = true
		}
		b.reviewSoon(now)
	}
}

// renewLease does so once half of it is over.
func (b *book) renewLease(now time.Duration) {
	old := func(n *neighbour) bool { return n.old && b.inReach(n.id) }
	if b.wholeUntil < now+wholeLease/2 && slices.ContainsFunc(b.copier.neighbours, old) {
		b.stayWhole(now, math.MaxUint8)
	}
}

package relay

import (
	"maps"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// An urgent body has a lane of its own, and passes stops and the first gate. Each relay allows a sender only so many,
// and treats the rest as ordinary from there on. It cannot check a sender's name, so it counts each link's apart.
const (
	// UrgentBurst bodies may come at once, and then one in each UrgentGap.
	UrgentBurst = 256
	UrgentGap   = 250 * time.Millisecond

	mostUrgentSenders = 4096 // whose allowances are not whole
	sureUrgentSenders = 64   // of one link, beyond that
)

// A Bucket is a token bucket, kept as the time at which it will be whole again.
type Bucket time.Duration

// Take spends n tokens of a bucket that holds burst, and gains one in each gap. If it has too few it spends none,
// and returns how long they take to come.
func (a *Bucket) Take(now time.Duration, n, burst int, gap time.Duration) (wait time.Duration) {
	whole := max(time.Duration(*a), now) + time.Duration(n)*gap
	if wait = whole - now - time.Duration(burst)*gap; wait > 0 {
		return wait
	}
	*a = Bucket(whole)
	return 0
}

type urgentSender struct {
	id     wire.ID
	cameBy int
}

type allowances struct {
	bySender map[urgentSender]Bucket
	byLink   [link.MaxLinks + 1]uint16
	sweptAt  time.Duration
}

// allow reports whether one more body of that sender may be urgent.
func (a *allowances) allow(now time.Duration, sender urgentSender) bool {
	if now-a.sweptAt > time.Second {
		maps.DeleteFunc(a.bySender, func(s urgentSender, left Bucket) bool {
			if time.Duration(left) > now {
				return false
			}
			a.byLink[s.cameBy]--
			return true
		})
		a.sweptAt = now
	}
	left, known := a.bySender[sender]
	if !known && len(a.bySender) >= mostUrgentSenders && a.byLink[sender.cameBy] >= sureUrgentSenders || left.Take(now, 1, UrgentBurst, UrgentGap) > 0 {
		return false
	}
	if a.bySender == nil {
		a.bySender = map[urgentSender]Bucket{}
	}
	if !known {
		a.byLink[sender.cameBy]++
	}
	a.bySender[sender] = left
	return true
}

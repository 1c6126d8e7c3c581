package directory

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A round of polls for tens of thousands of names takes minutes of a slow link. Meanwhile the node also asks which names
// have lately been listed, which costs the same however many are off.
const (
	// A round that has lasted this long is slow.
	slowRound    = 10 * time.Second
	mostArrivals = 8 * mostPolled
)

// arrivals are the last nodes that a book has seen listed.
type arrivals struct {
	ids   []wire.ID
	count uint64 // of all that there have been

	// A node has a line from each of its anchors, so it is not noted again if it is among the last so many.
	// That ends before it can have been struck off and come back.
	fresh      int
	freshUntil time.Duration
}

func (a *arrivals) note(now time.Duration, lines []line) {
	if now >= a.freshUntil {
		a.fresh, a.freshUntil = 0, now+rollGap
	}
	for _, l := range lines {
		if l.listing().present() && !slices.Contains(a.ids[len(a.ids)-a.fresh:], l.id()) {
			a.ids, a.count = append(a.ids[max(0, len(a.ids)+1-mostArrivals):], l.id()), a.count+1
			a.fresh = min(a.fresh+1, mostPolled/4)
		}
	}
}

// hearAskArrivals answers with those after the so many that the asker has heard. That count may be of another book.
func (c *clerk) hearAskArrivals(now time.Duration, from relay.Address, heard uint64) {
	a := &c.arrivals
	ids := a.ids
	if unheard := a.count - heard; unheard < uint64(len(ids)) {
		ids = ids[len(ids)-int(unheard):]
	}
	if n := min(len(ids), mostPolled); n > 0 {
		c.sendListed(now, from, a.count-uint64(len(ids)-n), ids[:n])
	}
}

// askArrivals does so if a round is slow, and no more often than the polls' share of the way can carry the answers.
func (l *lookups) askArrivals(now time.Duration) {
	p := &l.poll
	if p.slow = p.slow || now >= p.roundAt+slowRound; p.slow && p.answered && now >= p.arrivalsAt {
		p.arrivalsAt = now + max(pollGap, l.airtime(p.landmark, mostBody*pollShare)) + l.slowness(now)
		l.sendToPolled(now, message{verb: verbArrivals, number: p.arrivals})
	}
}

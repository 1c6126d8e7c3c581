package relay

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// The beacons that one link carries each way, whoever made them. A node checks twice as many of one friend's.
	linkBurst = 16
	linkGap   = 500 * time.Millisecond
	linkShare = 50 // they take at most one part in this many of its time
	// A shortage of processor time silences names, and the calls for them must not add to it.
	linkGapPerLag = 500

	// A beacon waits this long for a link's ration.
	owedFor = 30 * time.Second
)

// beaconRations are a port's part in the floods. When too many beacons come, those go first whose origins have sent the
// fewest. So members that send all that they may delay only each other's.
type beaconRations struct {
	sent, checked Bucket
	owed          []*lastBeacon
}

func (rs *beaconRations) cancel(b *lastBeacon) {
	rs.owed = slices.DeleteFunc(rs.owed, func(other *lastBeacon) bool { return other == b })
}

// A lastBeacon is a node's newest.
type lastBeacon struct {
	beacon
	at    time.Duration
	count int // of the node's beacons, since it was last silent for a trail's life
}

func (last *lastBeacon) replace(now time.Duration, b *beacon) {
	if now >= last.at+TrailLife {
		last.count = 0
	}
	*last = lastBeacon{*b, now, last.count + 1}
}

func (r *Relay) flood(now time.Duration, b *lastBeacon, from *link.Link) {
	for l := range r.Links.All() {
		if l != from {
			r.passBeacon(now, l, b)
		}
	}
}

func (r *Relay) passBeacon(now time.Duration, l *link.Link, b *lastBeacon) {
	if rations := &r.ports[l.Slot].beacons; !slices.Contains(rations.owed, b) {
		rations.owed = append(rations.owed, b)
	}
	r.passOwedBeacons(now, l)
}

func (r *Relay) passOwedBeacons(now time.Duration, l *link.Link) {
	rations := &r.ports[l.Slot].beacons
	for len(rations.owed) > 0 && l.State().InCircuit() {
		gap := max(linkGap, linkGapPerLag*min(r.Links.Lag(now), shortOfTime), linkShare*l.Airtime(longestBeacon+overhead))
		if wait := rations.sent.Take(now, 1, linkBurst, gap); wait > 0 {
			rations.owed = slices.DeleteFunc(rations.owed, func(b *lastBeacon) bool { return now+wait > b.at+owedFor })
			r.trails.owedAt = min(r.trails.owedAt, now+wait)
			return
		}
		next := slices.MinFunc(rations.owed, func(a, b *lastBeacon) int { return a.count - b.count })
		rations.cancel(next)
		r.SendBy(now, l.Slot, &Packet{Kind: Beacon, Upkeep: true, To: Address{ID: l.ID}, Payload: next.encode()})
	}
	rations.owed = nil
}

// hold keeps a trail's beacon from all links for a while, also from those that were owed the one before.
func (r *Relay) hold(now time.Duration, t *trail) {
	for i := range r.ports {
		r.ports[i].beacons.cancel(&t.lastBeacon)
	}
	t.heldUntil, r.trails.held = now+heldFor, append(r.trails.held, t)
}

func (ts *trails) due() time.Duration {
	if len(ts.held) == 0 {
		return ts.owedAt
	}
	return min(ts.owedAt, ts.held[0].heldUntil)
}

func (r *Relay) passWaitingBeacons(now time.Duration) {
	ts := &r.trails
	for ; len(ts.held) > 0 && ts.held[0].heldUntil <= now; ts.held = ts.held[1:] {
		r.flood(now, &ts.held[0].lastBeacon, r.Links.Find(ts.held[0].by))
	}
	if ts.owedAt <= now {
		ts.owedAt = wire.Never
		for l := range r.Links.All() {
			r.passOwedBeacons(now, l)
		}
	}
}

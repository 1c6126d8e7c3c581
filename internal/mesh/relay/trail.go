package relay

import (
	"maps"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// TrailLife is how long a beacon is remembered.
	TrailLife  = 10 * time.Minute
	mostTrails = 1024

	// A node's calls, and apart from those its answers, which a liar can use up. Others pass on twice as many as both,
	// since they may come in a bunch.
	ownBurst = 4
	ownGap   = 20 * time.Second

	// Those that one link carries each way, whoever made them. A node checks twice as many of one friend's.
	linkBurst = 16
	linkGap   = 500 * time.Millisecond
	linkShare = 50 // they take at most one part in this many of its time
	// A shortage of processor time silences names, and the calls for them must not add to it.
	linkGapPerLag = 500

	// A relay that has carried a pair's packets on a trail within usedFor passes on their call, and an answer within
	// answeredIn, only after heldFor.
	usedFor    = 2 * time.Minute
	answeredIn = 15 * time.Second
	heldFor    = 500 * time.Millisecond

	// A hidden node's beacon calls for everybody, and gets no answer.
	everybody wire.ID = 0
	showGap           = 2 * time.Minute
)

// Voltages are not signed, so any member can hold another's field and drop what comes. Trails are the way past that.
//
// A node that gets no answer floods a beacon, which calls for one from the silent node. Everyone remembers the link by
// which a node's newest beacon came first, and those links are its trail. Nobody can pass a beacon on before it has
// come, so a liar is on a trail only if it really is on the quickest way. The two ends then send each other's packets
// along the trails. All other packets follow the fields as ever.
//
// A call between two that use a trail says that it has failed. So its relays hold their beacons back, and another way wins
// if there is one. A third node's call is not held, or a liar could move a trail that works.
//
// A liar can also keep a node from its anchors. One that finds itself hidden so floods a beacon that all senders follow.
type trails struct {
	to     map[wire.ID]*trail
	serial uint64  // of this node's last beacon
	called wire.ID // by its last call, or else its own

	calls, answers Bucket
	showAt         time.Duration
	held           []heldBeacon // oldest first
}

type heldBeacon struct {
	beacon
	by    wire.ID
	until time.Duration
}

type trail struct {
	beacon
	by                     wire.ID // the friend
	expires                time.Duration
	usedWith               wire.ID // the other end of the last packet that was relayed on it
	usedUntil, failedUntil time.Duration
	followed               bool // by this node's own packets
	ration                 Bucket
}

// beaconRations are a port's part in that.
type beaconRations struct{ sent, checked Bucket }

func newTrails(id wire.ID, seed identity.Seed) trails {
	return trails{to: map[wire.ID]*trail{}, called: id, serial: uint64(identity.Dice(seed.Derive("beacons")).Uint32())}
}

func (ts *trails) find(now time.Duration, id wire.ID) *trail {
	t := ts.to[id]
	if t != nil && now >= t.expires {
		delete(ts.to, id)
		return nil
	}
	return t
}

// open finds or adds a trail, and returns nil if there is no room.
func (ts *trails) open(now time.Duration, id wire.ID) *trail {
	if t := ts.find(now, id); t != nil {
		return t
	}
	maps.DeleteFunc(ts.to, func(_ wire.ID, t *trail) bool { return now >= t.expires })
	if len(ts.to) < mostTrails {
		ts.to[id] = &trail{expires: now + TrailLife}
	}
	return ts.to[id]
}

// use notes a packet that is relayed on a trail. It counts for both ends, so that their trails leave a way together.
func (ts *trails) use(now time.Duration, p *Packet) {
	for _, pair := range [...][2]wire.ID{{p.From, p.To.ID}, {p.To.ID, p.From}} {
		if t := ts.to[pair[0]]; t != nil {
			t.usedWith, t.usedUntil = pair[1], now+usedFor
		}
	}
}

// hearCall marks the trails of a pair that this node has relayed for.
func (ts *trails) hearCall(now time.Duration, from, to wire.ID) {
	caller, called := ts.to[from], ts.to[to]
	used := func(t *trail, with wire.ID) bool { return t != nil && t.usedWith == with && now < t.usedUntil }
	if used(caller, to) || used(called, from) {
		if caller.failedUntil = now + answeredIn; called != nil {
			called.failedUntil = caller.failedUntil
		}
	}
}

func (ts *trails) due() time.Duration {
	if len(ts.held) == 0 {
		return wire.Never
	}
	return ts.held[0].until
}

func (r *Relay) passHeldBeacons(now time.Duration) {
	for ts := &r.trails; ts.due() <= now; ts.held = ts.held[1:] {
		r.flood(now, &ts.held[0].beacon, r.Links.Find(ts.held[0].by))
	}
}

// Show is for a node that is hidden, for as long as it is.
func (r *Relay) Show(now time.Duration) {
	if now >= r.trails.showAt && r.sendBeacon(now, new(Bucket), everybody) {
		r.trails.showAt = now + showGap
	}
}

// Followed returns the certificate of a node whose trail this one follows.
func (r *Relay) Followed(now time.Duration, id wire.ID) (identity.Certificate, bool) {
	if t := r.trails.find(now, id); t != nil && r.follows(id) && !r.self.Notices.Overrule(t.origin) {
		return t.origin, true
	}
	return identity.Certificate{}, false
}

// Outshone reports whether a friend is above this node in its own field. With no poser, that lasts only while the field falls.
func (r *Relay) Outshone() bool {
	r.currents = r.Fields.Currents(r.id, r.currents[:0])
	return len(r.currents) > 0
}

// Call has this node's packets for a silent node follow its trail. If there is none, or they do so already, it calls for a new one.
// It reports false if that must wait.
func (r *Relay) Call(now time.Duration, id wire.ID) bool {
	t := r.trails.open(now, id)
	if t == nil {
		return false
	}
	if t.followed || r.friendSlot(t.by) < 0 {
		if !r.sendBeacon(now, &r.trails.calls, id) {
			return false
		}
		r.trails.called = id
	}
	t.followed = true
	return true
}

// Called reports whether this node or that one has called for the other, within a trail's life.
func (r *Relay) Called(now time.Duration, id wire.ID) bool {
	t := r.trails.find(now, id)
	return t != nil && t.followed
}

func (r *Relay) sendBeacon(now time.Duration, ration *Bucket, calls wire.ID) bool {
	if ration.Take(now, 1, ownBurst, ownGap) > 0 {
		return false
	}
	r.trails.serial++
	r.Beacons++
	b := beacon{serial: r.trails.serial, calls: calls, origin: r.self.Certificate}
	b.signature = r.self.Keys.Sign(beaconPurpose, b.claim())
	r.flood(now, &b, nil)
	return true
}

func (r *Relay) flood(now time.Duration, b *beacon, from *link.Link) {
	for l := range r.Links.All() {
		if l != from {
			r.passBeacon(now, l, b)
		}
	}
}

func (r *Relay) passBeacon(now time.Duration, l *link.Link, b *beacon) {
	gap := max(linkGap, linkGapPerLag*min(r.Links.Lag(now), shortOfTime), linkShare*l.Airtime(longestBeacon+overhead))
	if l.State().InCircuit() && r.ports[l.Slot].beacons.sent.Take(now, 1, linkBurst, gap) == 0 {
		r.SendBy(now, l.Slot, &Packet{Kind: Beacon, Upkeep: true, To: Address{ID: l.ID}, Payload: b.encode()})
	}
}

func (r *Relay) hearBeacon(now time.Duration, from *link.Link, p *Packet) error {
	b, err := readBeacon(p.Payload)
	if err != nil || p.From != from.ID || p.To.ID != r.id { // one that has gone round a broken link shows no way
		return err
	}
	id := b.origin.Name.ID()
	if t := r.trails.find(now, id); t != nil && t.origin == b.origin && b.serial <= t.serial {
		if b.serial < t.serial { // its origin may have restarted, and must learn what to go past
			r.passBeacon(now, from, &t.beacon)
		}
		return nil
	}
	switch {
	case id == r.id && b.serial <= r.trails.serial:
	case r.ports[from.Slot].beacons.checked.Take(now, 1, 2*linkBurst, linkGap/2) > 0:
	case !b.genuine(&r.self):
		return wire.ErrMalformed
	case id != r.id:
		r.layTrail(now, from, id, &b)
	case b.origin == r.self.Certificate: // of an earlier boot, whose other beacons a liar may have kept too
		r.trails.serial = b.serial + 1<<32
		r.sendBeacon(now, &r.trails.calls, r.trails.called)
	}
	return nil
}

func (r *Relay) layTrail(now time.Duration, from *link.Link, id wire.ID, b *beacon) {
	t := r.trails.open(now, id)
	if t == nil || t.ration.Take(now, 1, 4*ownBurst, ownGap/4) > 0 {
		return
	}
	t.beacon, t.by, t.expires = *b, from.ID, now+TrailLife
	if r.trails.hearCall(now, id, b.calls); now < t.failedUntil {
		r.trails.held = append(r.trails.held, heldBeacon{*b, from.ID, now + heldFor})
	} else {
		r.flood(now, b, from)
	}
	if t.followed = t.followed || b.calls == r.id || b.calls == everybody; b.calls == r.id {
		r.sendBeacon(now, &r.trails.answers, r.id)
	}
}

// follows reports whether this node's own packets for that one take its trail.
func (r *Relay) follows(id wire.ID) bool {
	t := r.trails.to[id]
	return t != nil && t.followed && r.friendSlot(t.by) >= 0
}

// hopOnTrail is nextHop for a packet on a trail. Where that is broken it returns -1, and the packet leaves it for good.
func (r *Relay) hopOnTrail(p *Packet) int {
	slot := -1
	if t := r.trails.to[p.To.ID]; t != nil && p.aside == (aside{}) {
		slot = r.friendSlot(t.by)
	}
	if p.onTrail = slot >= 0 && slot != p.cameBy-1; !p.onTrail {
		return -1
	}
	return slot
}

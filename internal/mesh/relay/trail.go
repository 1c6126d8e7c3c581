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

	// A relay that has carried one of a pair's packets on a trail within usedFor, and hears their call, passes on that
	// trail's beacons for the next answeredIn only after heldFor.
	usedFor    = 2 * time.Minute
	answeredIn = 15 * time.Second
	heldFor    = 500 * time.Millisecond
	// A trail that has brought a datagram within this time works.
	worksFor = 10 * time.Second
	// A beacon shows that its origin is up, so a trail that is silent for this long may lead through the poser. Each call
	// renews the trail, so only the first few are that prompt, or a lossy way would cause calls for ever.
	failsAfter      = 2 * time.Second
	mostPromptCalls = 4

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
// A call between two that use trails says that one has failed. So its relays hold its beacon back, and another way wins
// if there is one. A third node's call is not held, or a liar could move a trail that works. A node whose own trail works
// leaves every other call unanswered, or the two trails could take turns at leading through the liar.
//
// A liar can also keep a node from its anchors. One that finds itself hidden so floods a beacon that all senders follow.
type trails struct {
	to     map[wire.ID]*trail
	own    lastBeacon
	serial uint64  // that its next beacon must go past
	called wire.ID // by its last call, or else its own

	calls, answers Bucket
	showAt, owedAt time.Duration
	held           []*trail // oldest first
}

type trail struct {
	lastBeacon
	by, failedBy           wire.ID // friends
	expires, heldUntil     time.Duration
	usedWith               wire.ID // the sender of the last packet that was relayed on it
	usedUntil, failedUntil time.Duration
	heardUntil             time.Duration // its origin's datagrams are coming by this node's own trail
	answered               bool          // its origin's last call for this node
	followed               bool          // by this node's own packets
	awaited                bool          // this node has called since the trail was laid
	promptCalls            int           // see CallAgain
	ration                 Bucket
}

func newTrails(id wire.ID, seed identity.Seed) trails {
	return trails{to: map[wire.ID]*trail{}, called: id, owedAt: wire.Never, serial: uint64(identity.Dice(seed.Derive("beacons")).Uint32())}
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

// use notes a packet that is relayed on a trail.
func (ts *trails) use(now time.Duration, p *Packet) {
	if t := ts.to[p.To.ID]; t != nil {
		t.usedWith, t.usedUntil = p.From, now+usedFor
	}
}

// hearCall marks the trails on which this node has relayed for a pair.
func (ts *trails) hearCall(now time.Duration, from, to wire.ID) {
	for _, pair := range [...][2]wire.ID{{from, to}, {to, from}} {
		if t := ts.to[pair[0]]; t != nil && t.usedWith == pair[1] && now < t.usedUntil {
			t.failedBy, t.failedUntil = t.by, now+answeredIn
		}
	}
}

// Genuine says that a packet which has arrived is from the node that it names.
func (r *Relay) Genuine(now time.Duration, p *Packet) {
	if t := r.trails.to[p.From]; t != nil && p.onTrail {
		t.heardUntil = min(now+worksFor, r.trails.own.at+TrailLife-worksFor)
	}
}

// Show is for a node that is hidden or posed as, for as long as it is.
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
		r.trails.called, t.awaited = id, true
	}
	t.followed = true
	return true
}

// CallAgain is Call for a node that has been silent since a time, if that shows that its trail has failed. It reports whether it has called.
func (r *Relay) CallAgain(now time.Duration, id wire.ID, silentSince time.Duration) bool {
	t := r.trails.find(now, id)
	if t == nil || !r.follows(id) || t.awaited || t.promptCalls == mostPromptCalls {
		return false
	}
	if laidAt := t.expires - TrailLife; now < max(laidAt, silentSince)+failsAfter || !r.Call(now, id) {
		return false
	}
	t.promptCalls++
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
	r.trails.own.replace(now, &b)
	r.flood(now, &r.trails.own, nil)
	return true
}

func (r *Relay) hearBeacon(now time.Duration, from *link.Link, p *Packet) error {
	b, err := readBeacon(p.Payload)
	if err != nil || p.From != from.ID || p.To.ID != r.id { // one that has gone round a broken link shows no way
		return err
	}
	id := b.origin.Name.ID()
	if t := r.trails.find(now, id); t != nil && t.origin == b.origin && b.serial <= t.serial {
		if b.serial < t.serial { // its origin may have restarted, and must learn what to go past
			r.passBeacon(now, from, &t.lastBeacon)
		} else if now < t.heldUntil && t.by == t.failedBy { // this copy has not come through here, so it lays no circle
			t.by = from.ID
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
	r.trails.hearCall(now, id, b.calls)
	t.replace(now, b)
	switch t.by, t.expires, t.awaited = from.ID, now+TrailLife, false; {
	case now < t.heldUntil:
	case now < t.failedUntil:
		r.hold(now, t)
	default:
		r.flood(now, &t.lastBeacon, from)
	}
	if t.followed = t.followed || b.calls == r.id || b.calls == everybody; t.followed {
		r.Rerouted = append(r.Rerouted, id)
	}
	if b.calls == r.id {
		t.answered = (!t.answered || now >= t.heardUntil) && r.sendBeacon(now, &r.trails.answers, r.id)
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

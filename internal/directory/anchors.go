package directory

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/field"
	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A node's reach is how far above the noise floor it holds its own field. A circuit is reciprocal, so the fall
// from an anchor to here is a good first guess at the fall from here to there. The anchor then confirms it.
const (
	leastReach = 6 * field.Neper
	// firstMargin is added to the distance of the furthest anchor for the first guess.
	firstMargin = -field.Neper
	// A step must exceed the dead band, or nobody would pass it on.
	reachStep   = field.DeadBand + field.Neper/4
	longestStep = 3 * field.Neper
	// An anchor that is silent at this margin is cut off or busy, and a wider field would not help.
	widestMargin = 6 * field.Neper
	// The distance beyond which a node with no address widens no faster and no further.
	longestSlack = 40 * field.Neper
	// Reach that is this far beyond need is given back, once that has lasted for narrowAfter.
	spareReach  = 2 * field.Neper
	narrowAfter = 15 * time.Second

	// An anchor is replaced only for one that is this much nearer, since senders have cached it.
	swapGain = 3 * field.Neper
	// A further anchor is not worth a field that reaches this much beyond the nearest.
	anchorSpread = 12 * field.Neper

	// Anchors are chosen once their voltages have been still for this long, or have kept moving for the longer time.
	stillFor    = 1200 * time.Millisecond
	restlessFor = 6 * time.Second
	// While landmarks are still being elected, the nearest are far away and would make every field huge.
	electionTime = leastWait + doublings*waitPerDoubling + time.Second

	helloPatience = 1200 * time.Millisecond
	slowHello     = 10 * time.Second
	// Dead bands can hide a slow drift, so anchors confirm again at about this interval.
	reconfirmEvery = 15 * time.Minute
)

type anchor struct {
	id          wire.ID
	distance    field.Level // as last seen
	confirmed   bool
	confirmedAt field.Level // the distance when it confirmed
}

type anchoring struct {
	chosen    []anchor
	published relay.Anchors
	reach     field.Level
	margin    field.Level // reach, less the furthest distance, that proved enough
	settled   bool

	candidates  []anchor // the last choice, which waits for stillness
	movedAt     time.Duration
	movingSince time.Duration
	moving      bool
	firstHeard  time.Duration

	hellos      int // rounds since the last change
	helloAt     time.Duration
	spareSince  time.Duration
	reconfirmAt time.Duration
}

// Anchors are those that have confirmed that this node's field reaches them.
func (d *Directory) Anchors() relay.Anchors { return d.anchoring.published }

func (d *Directory) setReach(now time.Duration, reach field.Level) {
	d.anchoring.reach = min(max(reach, leastReach), field.Top/2)
	level := field.Floor + d.anchoring.reach
	if d.boost.until != 0 {
		level += boostBy
	}
	if level != d.relay.Fields.Level(d.id) {
		d.relay.Fields.Hold(now, d.id, level)
	}
}

// nearest picks the anchors that this node should have, in ID order.
func (d *Directory) nearest() []anchor {
	a := &d.anchoring
	handicap := func(c anchor) field.Level {
		if slices.ContainsFunc(a.chosen, func(old anchor) bool { return old.id == c.id }) {
			return c.distance - swapGain
		}
		return c.distance
	}
	best := make([]anchor, 0, relay.MaxAnchors+1)
	for id, level := range d.relay.Fields.Landmarks() {
		c := anchor{id: id, distance: field.Top - level}
		if len(best) == relay.MaxAnchors && c.distance-swapGain >= handicap(best[len(best)-1]) {
			continue
		}
		best = append(best, c)
		slices.SortStableFunc(best, func(x, y anchor) int { return cmp.Compare(handicap(x), handicap(y)) })
		best = best[:min(len(best), relay.MaxAnchors)]
	}
	for len(best) > 2 && handicap(best[len(best)-1]) > best[0].distance+anchorSpread {
		best = best[:len(best)-1]
	}
	slices.SortFunc(best, func(x, y anchor) int { return cmp.Compare(x.id, y.id) })
	return best
}

// anchor chooses anchors and sizes this node's field, and returns when to look again.
func (d *Directory) anchor(now time.Duration) time.Duration {
	a := &d.anchoring
	a.settled = false
	if next := d.nearest(); !slices.Equal(next, a.candidates) {
		if len(a.candidates) == 0 {
			a.firstHeard = now
		}
		if !a.moving {
			a.moving, a.movingSince = true, now
		}
		a.candidates, a.movedAt = next, now
	}
	if len(a.candidates) == 0 { // the field stays as it is, and serves those that it reaches
		a.moving = false
		return wire.Never
	}
	adoptAt := wire.Never
	if a.moving {
		adoptAt = min(a.movedAt+stillFor, a.movingSince+restlessFor)
		if len(a.chosen) == 0 && d.electing() {
			adoptAt = max(adoptAt, a.firstHeard+electionTime)
		}
		if adoptAt <= now {
			a.moving, adoptAt = false, wire.Never
			d.adopt(now)
		}
	}
	if len(a.chosen) == 0 {
		return adoptAt
	}
	// Confirming goes on while voltages move, since they may never stop.
	next := d.confirm(now)
	a.settled = a.settled && !a.moving
	return min(adoptAt, next)
}

// electing reports whether many landmarks seem still to come.
func (d *Directory) electing() bool {
	size := estimateSize(d.landmarks)
	return len(d.landmarks) < homes || float64(len(d.landmarks)) < 0.6*size*highestRank(size)
}

func (a *anchoring) furthest() (distance field.Level) {
	for _, c := range a.chosen {
		distance = max(distance, c.distance)
	}
	return distance
}

// adopt takes the candidates as anchors. One that has moved away must confirm again.
func (d *Directory) adopt(now time.Duration) {
	a := &d.anchoring
	chosen, fresh := slices.Clone(a.candidates), false
	for i := range chosen {
		c := &chosen[i]
		if j := slices.IndexFunc(a.chosen, func(old anchor) bool { return old.id == c.id }); j >= 0 {
			c.confirmedAt = a.chosen[j].confirmedAt
			c.confirmed = a.chosen[j].confirmed && c.distance <= c.confirmedAt+field.DeadBand/2
		} else {
			fresh = true
		}
	}
	if a.chosen = chosen; fresh || a.hellos == 0 {
		a.hellos, a.helloAt = 0, now
	}
	if fresh && a.furthest()+firstMargin > a.reach {
		d.widen(now)
		a.helloAt = now + 2*a.furthest().Travel() + helloPatience/2
	}
}

// widen goes straight to the first guess only while the node has no address. Prices can make an anchor seem much
// further than it is, and a field grows about exponentially with its reach.
func (d *Directory) widen(now time.Duration) {
	a := &d.anchoring
	reach, step := a.furthest()+firstMargin, reachStep
	if d.addressable() {
		longest := max(longestStep, a.reach/8)
		// A broken ring leaves the old anchors audible but far away. Steps double while no anchor answers.
		if !slices.ContainsFunc(a.chosen, func(c anchor) bool { return c.confirmed }) {
			longest <<= min(max(0, a.hellos/2-1), 3)
		}
		reach = min(reach, a.reach+longest)
	} else if a.hellos > 2 {
		step = max(step, min(a.furthest(), longestSlack)/8)
	}
	d.setReach(now, max(reach, a.reach+step))
	a.margin = max(firstMargin, a.reach-a.furthest())
}

// addressable reports whether a published anchor is still in reach.
func (d *Directory) addressable() bool {
	return slices.ContainsFunc(d.anchoring.published.List(), func(id wire.ID) bool { return d.relay.Fields.Level(id) != field.None })
}

// widestReach is where widening stops. A node that nobody can reach goes further, because the fall is not quite the
// same both ways: a weak link hardly lifts a hub, and the two ends of a long lossy link differ on its length.
func (d *Directory) widestReach() field.Level {
	distance := d.anchoring.furthest()
	if d.addressable() {
		return distance + widestMargin
	}
	return distance + widestMargin + min(distance, longestSlack)/2
}

func (d *Directory) confirm(now time.Duration) time.Duration {
	a := &d.anchoring
	if a.reconfirmAt != 0 && a.reconfirmAt <= now {
		a.reconfirmAt = 0
		for i := range a.chosen {
			a.chosen[i].confirmed = false
		}
	}
	if !slices.ContainsFunc(a.chosen, func(c anchor) bool { return !c.confirmed }) {
		d.publish()
		if a.reconfirmAt == 0 {
			a.reconfirmAt = now + reconfirmEvery + d.jitter(reconfirmEvery)
		}
		a.hellos, a.settled = 0, true
		return min(a.reconfirmAt, d.narrow(now))
	}
	if now < a.helloAt {
		return a.helloAt
	}
	// An anchor whose own field has gone can't answer, and is about to be replaced.
	if !slices.ContainsFunc(a.chosen, func(c anchor) bool { return !c.confirmed && d.relay.Fields.Level(c.id) != field.None }) {
		return wire.Never
	}
	a.hellos++
	wait := helloPatience + 2*a.furthest().Travel()
	// Rounds alternate: say hello, and if that went unanswered, widen.
	switch widen := a.hellos%2 == 0; {
	case widen && a.reach < d.widestReach():
		d.widen(now)
		a.helloAt = now + wait/2
		d.publish()
		return a.helloAt
	case widen:
		d.publish()
		a.settled = a.published != relay.Anchors{}
		if a.helloAt = now + wait; a.settled {
			a.helloAt = now + slowHello
		}
		return a.helloAt
	}
	for _, c := range a.chosen {
		if !c.confirmed {
			d.send(now, relay.Address{ID: c.id}, message{verb: verbHello})
		}
	}
	a.helloAt = now + wait
	return a.helloAt
}

// publish lists the chosen anchors that have confirmed. One that is only confirming again stays listed.
func (d *Directory) publish() {
	a := &d.anchoring
	var anchors relay.Anchors
	list := anchors[:0]
	for _, c := range a.chosen {
		if c.confirmed || a.hellos <= 4 && slices.Contains(a.published.List(), c.id) {
			list = append(list, c.id)
		}
	}
	if len(list) > 0 {
		a.published = anchors
	}
}

func (d *Directory) narrow(now time.Duration) time.Duration {
	a := &d.anchoring
	need := max(leastReach, a.furthest()+a.margin)
	if a.reach < need+spareReach {
		a.spareSince = 0
		return wire.Never
	}
	if a.spareSince == 0 {
		a.spareSince = now + d.jitter(narrowAfter)
	}
	if now < a.spareSince+narrowAfter {
		return a.spareSince + narrowAfter
	}
	d.setReach(now, need)
	a.spareSince, a.reconfirmAt = 0, now+helloPatience+2*a.furthest().Travel()
	return a.reconfirmAt
}

// hearHello answers by the asker's own field and no other, so an answer proves the whole way from here.
// The relay holds the answer for a moment if the field has yet to arrive.
func (d *Directory) hearHello(now time.Duration, p *relay.Packet) {
	if p.To.ID.Landmark() {
		d.roll.enter(now, p.From)
		d.send(now, relay.Address{ID: p.From}, message{verb: verbHeard, subject: p.To.ID})
	}
}

func (d *Directory) hearHeard(now time.Duration, id wire.ID) {
	for i := range d.anchoring.chosen {
		if c := &d.anchoring.chosen[i]; c.id == id && !c.confirmed {
			c.confirmed, c.confirmedAt = true, c.distance
			d.reviewSoon(now)
		}
	}
}

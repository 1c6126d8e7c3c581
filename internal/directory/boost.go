package directory

import (
	"time"

	"harborline.example/voltmesh/internal/field"
	"harborline.example/voltmesh/internal/wire"
)

// A field is only as wide as its anchors need, so a node on its rim may have one way up, and prices can't turn traffic
// from that. A flooded node turns its voltage up, so that its field takes in other ways.
const (
	boostBy = 12 * field.Neper
	// A flood is this many congested bodies within floodSpan. As many bodies of any kind keep a boost going.
	floodBodies = 8
	floodSpan   = 1500 * time.Millisecond
	boostFor    = 40 * time.Second
)

type boost struct {
	bodies  int
	countAt time.Duration
	until   time.Duration // 0 while there is none
}

// BodyArrived watches for a flood.
func (d *Directory) BodyArrived(now time.Duration, congested bool) {
	b := &d.boost
	if !congested && b.until == 0 {
		return
	}
	if now-b.countAt > floodSpan {
		b.bodies, b.countAt = 0, now
	}
	if b.bodies++; b.bodies == floodBodies {
		b.until = now + boostFor
		d.setReach(now, d.anchoring.reach)
		d.reviewSoon(now)
	}
}

// endBoost returns when to look again.
func (d *Directory) endBoost(now time.Duration) time.Duration {
	if d.boost.until > now {
		return d.boost.until
	}
	if d.boost.until != 0 {
		d.boost.until = 0
		d.setReach(now, d.anchoring.reach)
	}
	return wire.Never
}

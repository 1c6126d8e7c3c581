package field

import (
	"iter"
	"math"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A storm makes hundreds of stubs at once, and every node would hear each one's landmark come, move and go. So the outer gate
// lowers those fields to the level of its own. They then end where that does, at the noise floor just beyond the gate's
// anchors. One of these is the stub's warden: it lists the stub's names, and far mail climbs its field first.
//
// The gate stops lowering them, for as long as the stub lasts, if the stub is large or asks for that, or if the link must refuse
// all mail. Every sender has to hear of the latter.
const (
	// A landmark's field is regional below this. No path is long enough to bring it there.
	regionalBelow = Top / 2
	// regionMargin allows for the dead bands of two fields, which hide different falls.
	regionMargin = 3 * Neper
	// A stub with more landmarks is a town, whose names would take minutes to reach a warden. The books have its pages already.
	mostRegional = 8
)

// A Wardship is what an outer gate knows of its own anchors.
type Wardship struct {
	// Warden is one that takes wards. It is 0 while the gate has none.
	Warden wire.ID
	// Refused says that it has anchors, and all are too old for that.
	Refused bool
	// Level is that at which the gate's own field reaches them.
	Level Level
	// Landmarks is about how many it had before a restart, until their fields have had time to come. It lowers a stub's meanwhile.
	Landmarks int
}

// SetWardship is for any node, since any may become a gate.
func (t *Table) SetWardship(w Wardship) {
	if w != t.gate.wardship {
		t.gate.wardship, t.gate.stale = w, t.gate.stale || t.gate.watchful
	}
}

// NeedFar has the gates of this node's stub let its landmarks be heard everywhere, or stops asking for that.
func (t *Table) NeedFar(now time.Duration, needed bool) {
	if needed != t.gate.needsFar {
		t.gate.needsFar = needed
		t.solveLabels(now)
	}
}

func (w *row) regional() bool { return w.id.Landmark() && w.said != None && w.said < regionalBelow }

// outgrowsRegion reports whether a field that has been regional in this epoch is offered in full, and not by a gate. That is
// most likely an echo from before the cut. Taken up here, it would carry the live field's epoch to all who had withdrawn it.
func (t *Table) outgrowsRegion(r uint16, level Level) bool {
	if w := &t.rows[r]; !w.id.Landmark() || level < regionalBelow || w.best == None || w.best >= regionalBelow {
		return false
	}
	var space [16]Current
	return !t.ports[Strongest(t.uphill(r, None, space[:0])).Slot].gated
}

// IsRegional reports whether a landmark's field reaches this node, and has been lowered on its way out of a stub.
func (t *Table) IsRegional(id wire.ID) bool {
	r, ok := t.find(id)
	return ok && t.rows[r].regional()
}

// Regional yields those landmarks.
func (t *Table) Regional() iter.Seq[wire.ID] {
	return func(yield func(wire.ID) bool) {
		for _, r := range t.transits.rows {
			if w := &t.rows[r]; w.regional() && !yield(w.id) {
				return
			}
		}
	}
}

// IsOuterGate reports whether some link of this node has a stub beyond it, or may come to.
func (t *Table) IsOuterGate() bool {
	for slot := range t.ports {
		if t.ports[slot].crossing == tellsExits {
			return true
		}
	}
	return false
}

// reviewRegion works out the level to which the fields that come by the link in a slot are lowered. While there are any it
// does not fall, which would count down through the whole region.
func (t *Table) reviewRegion(slot int, summarises bool) {
	p, g := &t.ports[slot], &t.gate
	far := g.wardship.Refused || p.older || t.askedBeyond(slot, needsFar) || p.limit.unpack().Load == MostLimit || t.townBeyond(slot)
	inUse := p.gated && t.beyond(slot) > 0
	// In a chain of small towns on thin bridges, any may become a stub, and each change of warden would cross them all.
	wide := inUse && p.region != None || t.reachesMany(MostRoomy)
	lowers := p.gated && t.World().Exit == 0 && (p.crossing == tellsExits && summarises && wide || g.wardship.Landmarks >= manyLandmarks)
	switch p.far = far || inUse && (p.far || !lowers && p.region != None); {
	case p.far || !lowers:
		p.region = None
	case inUse:
		p.region = max(p.region, g.wardship.Level+regionMargin)
	default:
		p.region = g.wardship.Level + regionMargin
	}
}

// townBeyond leaves out the echoes of this side's exits, which have crossed the link before.
func (t *Table) townBeyond(slot int) bool {
	count := 0
	for o, s := range t.gate.spares {
		if r, ok := t.find(o.id); ok && o.slot == slot && s.taken != None && s.limit.unpack().Thin < VeryThin && !t.isNear(r) {
			count++
		}
	}
	return count > mostRegional
}

// lowered is the level at which the circuit is to take an advert that has come across a gate. The exits of a large and
// heavier side stay as they are.
func (t *Table) lowered(slot int, a advert) Level {
	region, series := t.ports[slot].region, t.circuit.links[slot].series
	if region == None || series == 0 || a.level < regionalBelow || a.label.weight() > max(t.gate.weight, weigh(manyLandmarks-1, 1)) {
		return a.level
	}
	fall := Level(math.Log(t.circuit.total/series)) * Neper
	return max(Floor, min(region+fall-a.sag.level(), regionalBelow-1))
}

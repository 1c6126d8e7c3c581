package field

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A label says how a landmark's field has crossed a gate (see gate.go). Like a [Limit], it travels downhill by the
// strongest way and does not change the voltage. Most fields have none.
//
// From the top it has a weight, a depth and the flags. A label with a weight is that of an exit.
type label uint64

const (
	inner     label = 1 << iota // the landmark is in a stub, and this node is outside
	needsAll                    // a node further down cannot do with exits; this flag alone travels uphill
	open                        // the gate tells every field all the same
	atGate                      // the advert's sender is that gate
	knownThin                   // and knows by itself that the link is very thin

	depthShift  = 5
	weightShift = depthShift + 4
	labelBits   = weightShift + weightBits
)

func (l label) weight() weight { return weight(l >> weightShift) }

func (l label) depth() uint8 { return uint8(l>>depthShift) & (1<<(weightShift-depthShift) - 1) }

func (l label) exit() bool { return l.weight() != 0 }

// labels are kept in two ways, since a node may hear of hundreds of inner landmarks but only of a few exits.
type labels struct {
	inner plane[uint8] // what friends have said
	heard map[offer]label
	own   map[wire.ID]label
}

// An offer is one field on one link.
type offer struct {
	id   wire.ID
	slot int
}

func (ls *labels) any() bool { return ls.inner != nil || len(ls.heard) > 0 || len(ls.own) > 0 }

func (t *Table) friendLabel(r uint16, slot int) label {
	return t.labels.heard[offer{t.rows[r].id, slot}] | label(t.labels.inner.at(t.place(r, slot)))
}

// setFriendLabel reports whether that is news.
func (t *Table) setFriendLabel(r uint16, slot int, l label) bool {
	if l == 0 && !t.labels.any() || l == t.friendLabel(r, slot) {
		return false
	}
	t.labels.inner.set(t, t.place(r, slot), uint8(l&inner))
	setExit(&t.labels.heard, offer{t.rows[r].id, slot}, l)
	t.gate.stale = t.gate.stale || t.gate.active || l&atGate != 0
	return true
}

func setExit[K comparable](exits *map[K]label, key K, l label) {
	switch {
	case !l.exit():
		delete(*exits, key)
	case *exits == nil:
		*exits = map[K]label{key: l}
	default:
		(*exits)[key] = l
	}
}

func (t *Table) labelOf(r uint16) label {
	if w := &t.rows[r]; !w.is(inStub) {
		return t.labels.own[w.id]
	}
	return inner
}

// solveLabel takes the label of the strongest way, as far as this node accepts it.
func (t *Table) solveLabel(now time.Duration, r uint16) {
	w := &t.rows[r]
	if !w.id.Landmark() || !t.labels.any() && !t.gate.active && !w.is(inStub) {
		return
	}
	var l label
	if w.said != None && !w.is(sink) {
		if slot := int(t.bestOffer(r)); slot >= 0 {
			l = t.accept(r, slot, t.friendLabel(r, slot)&^(needsAll|atGate|knownThin))
		}
	}
	if l.exit() && t.neededBelow(r) {
		l |= needsAll
	}
	if l != 0 {
		w.flags |= crossed
	}
	was := t.labelOf(r)
	if l == was {
		return
	}
	if w.flags &^= inStub; l == inner {
		w.flags |= inStub
	}
	setExit(&t.labels.own, w.id, l)
	t.Changes, t.LandmarkChanges, t.LabelChanges = t.Changes+1, t.LandmarkChanges+1, t.LabelChanges+1
	t.postpone(now, r)
	for slot, c := range t.cellsOf(r) {
		switch {
		case l.exit() && t.audible(r, slot) || was.exit() && c&told != 0: // all mail that leaves the stub waits for it
			t.mark(r, slot, stale, Urgent)
		case c&told == 0:
		default:
			t.cellsOf(r)[slot] |= stale
		}
	}
}

// firstCrosses renews a field's allowance, and reports true, if its best offer is the first to have come across a gate.
// That is far below any echo of the lost way, and a new epoch would take seconds longer. It happens once in an epoch, or else
// a dead landmark's echoes with and without a label would renew each other's allowance for ever.
func (t *Table) firstCrosses(r uint16) bool {
	w := &t.rows[r]
	if w.is(crossed) || !w.id.Landmark() || !t.labels.any() && !t.gate.active {
		return false
	}
	var space [16]Current
	offers := t.uphill(r, None, space[:0])
	if len(offers) == 0 {
		return false
	}
	if slot := Strongest(offers).Slot; t.accept(r, slot, t.friendLabel(r, slot)) == 0 {
		return false
	}
	w.best, w.flags = None, w.flags|crossed
	return true
}

// neededBelow reports whether this node, or one that gets an exit's field by way of it, needs every field.
func (t *Table) neededBelow(r uint16) bool {
	for slot, l := range t.circuit.links {
		if l.series > 0 && (t.ports[slot].unaware || t.friendLabel(r, slot)&needsAll != 0 && t.friend(r, slot).level < t.rows[r].said) {
			return true
		}
	}
	return t.gate.needsAll
}

func (t *Table) solveLabels(now time.Duration) {
	for _, r := range t.transits.rows {
		t.solveLabel(now, r)
	}
}

// NeedAll has the gates of this node's stub tell every field, or lets them stop.
func (t *Table) NeedAll(now time.Duration, needed bool) {
	if needed != t.gate.needsAll {
		t.gate.needsAll = needed
		t.solveLabels(now)
	}
}

// A World is what a stub knows of the network beyond its gates.
type World struct {
	// Exit is the nearest landmark there. It is 0 if this node is in no stub, or gets every field.
	Exit wire.ID
	// Landmarks is their number, rounded up to a power of two.
	Landmarks int
	// Depth is the one that the gate was given by [Table.Divide].
	Depth uint8
}

// World takes the heaviest side that exits lead to.
func (t *Table) World() World {
	var best label
	var exit wire.ID
	var level Level
	for id, l := range t.labels.own {
		if here := t.Level(id); l&open == 0 && (l.weight() > best.weight() || l.weight() == best.weight() && (here > level || here == level && id < exit)) {
			best, exit, level = l, id, here
		}
	}
	if exit == 0 {
		return World{}
	}
	return World{exit, best.weight().landmarks(), best.depth()}
}

// IsExit reports whether a landmark is outside this node's stub, and stands for those whose fields are withheld.
func (t *Table) IsExit(id wire.ID) bool {
	l := t.labels.own[id]
	return l.exit() && l&open == 0
}

// IsInner reports whether a landmark is in a stub that this node is outside of.
func (t *Table) IsInner(id wire.ID) bool {
	r, ok := t.find(id)
	return ok && t.rows[r].is(inStub)
}

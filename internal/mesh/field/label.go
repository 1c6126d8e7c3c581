package field

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A label says how a landmark's field has crossed a gate (see gate.go). Like a [Limit], it travels downhill by the
// strongest way and does not change the voltage. Most fields have none.
//
// From the top it has the flags of regions (see region.go), a weight, a depth and the other flags. A label with a weight is that of an exit.
type label uint64

const (
	inner     label = 1 << iota // the landmark is in a stub, and this node is outside
	needsAll                    // a node further down cannot do with exits; this flag travels uphill
	open                        // the gate tells every field all the same
	atGate                      // the advert's sender is that gate
	knownThin                   // and knows by itself that the link is very thin

	depthShift  = 5
	weightShift = depthShift + 4
	regionShift = weightShift + weightBits
	labelBits   = regionShift + 3

	regional label = 1 << regionShift // the gate lowers the stub's fields
	warden         = regional << 1    // and this exit is to list the stub's names
	needsFar       = regional << 2    // a node further down cannot do with that; this flag travels uphill too

	needs = needsAll | needsFar
)

func (l label) weight() weight { return weight(l>>weightShift) & (1<<weightBits - 1) }

func (l label) depth() uint8 { return uint8(l>>depthShift) & (1<<(weightShift-depthShift) - 1) }

func (l label) exit() bool { return l.weight() != 0 }

// labels are kept in two ways, since a node may hear of hundreds of inner landmarks but only of a few exits.
type labels struct {
	small plane[uint8] // what friends have said, of inner and of marks
	heard map[offer]label
	own   map[wire.ID]label
}

// An offer is one field on one link.
type offer struct {
	id   wire.ID
	slot int
}

func (ls *labels) any() bool { return ls.small != nil || len(ls.heard) > 0 || len(ls.own) > 0 }

func (t *Table) friendLabel(r uint16, slot int) label {
	return t.labels.heard[offer{t.rows[r].id, slot}] | label(t.labels.small.at(t.place(r, slot)))&inner
}

// setFriendLabel reports whether that is news.
func (t *Table) setFriendLabel(r uint16, slot int, l label, m mark) bool {
	if l == 0 && m == 0 && !t.labels.any() || l == t.friendLabel(r, slot) && m == t.friendMark(r, slot) {
		return false
	}
	t.labels.small.set(t, t.place(r, slot), uint8(l&inner)|uint8(m))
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
	if !w.id.Landmark() {
		return
	}
	defer t.solveMark(now, r)
	if !t.labels.any() && !t.gate.active && !w.is(inStub) {
		return
	}
	var l label
	if w.said != None && !w.is(sink) {
		if slot := int(t.bestOffer(r)); slot >= 0 {
			l = t.accept(r, slot, t.friendLabel(r, slot)&^(needs|atGate|knownThin))
		}
	}
	if l.exit() {
		l |= t.neededBelow(r)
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

// neededBelow has the needs of this node, and of those that get an exit's field by way of it.
func (t *Table) neededBelow(r uint16) label {
	all, far, below := t.gate.needsAll, t.gate.needsFar, label(0)
	for slot, l := range t.circuit.links {
		if p := &t.ports[slot]; l.series > 0 {
			if all, far = all || p.unaware, far || p.older; t.friend(r, slot).level < t.rows[r].said {
				below |= t.friendLabel(r, slot) & needs
			}
		}
	}
	return below | needsAll*label(wire.Bit(all, 1)) | needsFar*label(wire.Bit(far, 1))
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
	// Regional says that the stub's landmarks are heard only near the gate. They give their names to the Warden, if there is one.
	Regional bool
	Warden   wire.ID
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
	w := World{Exit: exit, Landmarks: best.weight().landmarks(), Depth: best.depth(), Regional: best&regional != 0}
	for id, l := range t.labels.own {
		if l&warden != 0 && l.weight() == best.weight() {
			w.Warden = max(w.Warden, id)
		}
	}
	return w
}

// IsExit reports whether a landmark is outside this node's stub, and stands for those whose fields are withheld.
func (t *Table) IsExit(id wire.ID) bool {
	l := t.labels.own[id]
	return l.exit() && l&open == 0
}

// IsInner reports whether a landmark is in a stub that this node is outside of, and is heard everywhere.
func (t *Table) IsInner(id wire.ID) bool {
	r, ok := t.find(id)
	return ok && t.rows[r].is(inStub) && !t.rows[r].regional()
}

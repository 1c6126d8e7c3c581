package field

import (
	"math/bits"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A mark travels downhill like a label, on a landmark's field that has none. Both kinds keep hamlets' landmarks from coming and
// going for the whole network whenever a fibre fails or is mended.
type mark uint8

const (
	// makeshift says that the landmark serves only while its place is cut off. No node of the world takes its field, so that
	// does not leave by a mended link before the landmark has heard of the world and retired.
	makeshift mark = 1 << (iota + 1)
	// pocketed says that the field has come into a pocket: a small place that hangs on one good link, such as a hamlet on its
	// fibre. Its nodes leave the role to others. The node at its mouth sets the mark.
	pocketed

	marks = makeshift | pocketed
)

const (
	// A pocket has at most so many landmarks and nodes of its own.
	mostInPocket      = 2
	mostNodesInPocket = 96
	// Its link is no longer than this, since its nodes' anchors lie beyond.
	longestMouth = 6 * Neper
)

type marking struct {
	own   map[wire.ID]mark
	held  mark // of this node's own landmark
	mouth int  // the slot by which this node is a pocket's, plus 1

	shunned uint64 // the slots whose friends have offered a makeshift landmark
}

func (t *Table) friendMark(r uint16, slot int) mark {
	return mark(t.labels.small.at(t.place(r, slot))) & marks
}

// shuns reports whether an advert is of a makeshift landmark that is to go no further.
func (t *Table) shuns(slot int, a advert) bool {
	if a.mark != makeshift || t.ports[slot].gated || t.Level(a.id) >= regionalBelow || !t.InWorld() {
		return false
	}
	t.marking.shunned |= 1 << slot
	return true
}

// SetMakeshift says whether this node is a landmark only while its place is cut off. It is to be called when the landmarks
// have changed: a node may have shunned its own place's while the world's fields were still dying.
func (t *Table) SetMakeshift(now time.Duration, is bool) {
	for ms := &t.marking; ms.shunned != 0 && !t.InWorld(); ms.shunned &= ms.shunned - 1 {
		slot := bits.TrailingZeros64(ms.shunned)
		t.askAgain(slot)
		t.ports[slot].haste |= Quick
	}
	if m := makeshift * mark(wire.Bit(is, 1)); m != t.marking.held {
		t.marking.held = m
		t.solveLabels(now)
	}
}

// InWorld reports whether this node is in no stub, and reaches many landmarks by no very thin link.
func (t *Table) InWorld() bool { return len(t.labels.own) == 0 && t.reachesMany(VeryThin-1) }

// reachesMany reports whether many lasting landmarks have ways that are no thinner than that.
func (t *Table) reachesMany(thin uint8) bool {
	count := 0
	for _, r := range t.transits.rows {
		if w := &t.rows[r]; w.said >= regionalBelow && w.limit.unpack().Thin <= thin && t.marking.own[w.id] != makeshift {
			if count++; count >= manyLandmarks {
				return true
			}
		}
	}
	return false
}

// solveMark takes that of the strongest way. Friends further down need it before they elect themselves.
func (t *Table) solveMark(now time.Duration, r uint16) {
	w, ms := &t.rows[r], &t.marking
	if t.labels.small == nil && len(ms.own) == 0 && ms.held == 0 && ms.mouth == 0 {
		return
	}
	var m mark
	if w.is(sink) {
		m = ms.held
	} else if slot := int(t.bestOffer(r)); w.said != None && slot < 0 { // an echo keeps its mark
		return
	} else if w.said != None && !t.ports[slot].gated && t.labelOf(r) == 0 {
		if m = t.friendMark(r, slot); m == 0 && slot+1 == ms.mouth {
			m = pocketed
		}
	}
	switch {
	case m == ms.own[w.id]:
		return
	case m == 0:
		delete(ms.own, w.id)
	case ms.own == nil:
		ms.own = map[wire.ID]mark{w.id: m}
	default:
		ms.own[w.id] = m
	}
	t.LandmarkChanges++
	for slot, c := range t.cellsOf(r) {
		if c&told != 0 && !t.ports[slot].gated && (m == makeshift || t.friend(r, slot).level < w.said) { // those above would follow an echo with no mark
			t.mark(r, slot, stale, Quick)
		}
	}
}

// InPocket reports whether this node is in one. It is to be called when the landmarks' levels have changed.
func (t *Table) InPocket(now time.Duration) bool {
	t.reviewMouth(now)
	return len(t.marking.own) >= manyLandmarks && t.nearlyAll(func(r uint16) bool { return t.marking.own[t.rows[r].id] == pocketed })
}

func (t *Table) reviewMouth(now time.Duration) {
	if mouth := t.findMouth(); mouth != t.marking.mouth {
		t.marking.mouth = mouth
		t.solveLabels(now)
	}
}

// findMouth returns the slot, plus 1, of a good link that is the only way up to nearly all landmarks, or 0.
func (t *Table) findMouth() int {
	for slot, l := range t.circuit.links {
		onlyWay := func(r uint16) bool {
			var space [16]Current
			up := t.uphill(r, t.rows[r].said, space[:0])
			return len(up) == 1 && up[0].Slot == slot
		}
		p := &t.ports[slot]
		if l.series > 0 && p.drop <= longestMouth && p.limit.unpack().Thin == 0 && t.nearlyAll(onlyWay) && t.reachesMany(MostRoomy) && t.nodesBehind(slot) <= mostNodesInPocket {
			return slot + 1
		}
	}
	return 0
}

// nodesBehind counts the small fields that do not come by the link in a slot. Those of a pocket all pass its mouth.
func (t *Table) nodesBehind(slot int) (count int) {
	for r := range t.rows {
		if w := &t.rows[r]; !w.id.Landmark() && w.said != None && t.friend(uint16(r), slot).level < w.said {
			count++
		}
	}
	return count
}

func (t *Table) nearlyAll(such func(r uint16) bool) bool {
	var counts [2]int
	for _, r := range t.transits.rows {
		if t.rows[r].said >= regionalBelow && t.labelOf(r) == 0 {
			if counts[wire.Bit(such(r), 1)]++; counts[0] > mostInPocket {
				return false
			}
		}
	}
	return counts[1] >= manyLandmarks
}

package field

import (
	"cmp"
	"maps"
	"time"

	"harborline.example/voltmesh/internal/sorts"
)

// A very thin link is only a spare while faster ones join its two ends. It may still be the shorter way to an exit. If it drew
// that field, the nodes behind it would no longer show that they have another way, and their gate would take them for a stub.
// So a gate keeps such an offer out of the circuit until it is needed.

// A spare is the last advert of an exit from the gate at the other end of a link.
type spare struct {
	advert
	idle bool // it is out of the circuit
}

func (t *Table) isSpare(r uint16, l label) bool { return l.weight() == t.gate.weight || t.isNear(r) }

// screen returns an advert as the circuit is to take it.
func (t *Table) screen(r uint16, slot int, a advert) advert {
	o := offer{a.id, slot}
	if a.label&atGate == 0 {
		delete(t.gate.spares, o)
		return a
	}
	if t.gate.spares == nil {
		t.gate.spares = map[offer]spare{}
	}
	s := spare{a, t.isSpare(r, a.label)}
	if t.gate.spares[o] = s; s.idle {
		return advert{id: a.id, label: a.label}
	}
	return a
}

// reviewSpares puts those into the circuit that are needed now, and takes out those that no longer are.
func (t *Table) reviewSpares(now time.Duration) {
	byID := func(a, b offer) int { return cmp.Or(cmp.Compare(a.id, b.id), a.slot-b.slot) }
	for _, o := range sorts.Sorted(maps.Keys(t.gate.spares), byID) {
		if r, ok := t.find(o.id); ok && t.gate.spares[o].idle != t.isSpare(r, t.gate.spares[o].label) {
			t.hear(now, o.slot, t.gate.spares[o].advert)
		}
	}
}

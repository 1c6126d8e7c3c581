package field

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

// A very thin link is only a spare while faster ones join its two ends. It may still be the shorter way to an exit. If it drew
// that field, the nodes behind it would no longer show that they have another way, and their gate would take them for a stub.
// So a gate keeps such an offer out of the circuit until it is needed.

// A spare is the last advert of a landmark from the other end of a very thin link.
type spare struct {
	advert
	taken Level // by the circuit, which is None while it is left out
	// echoUntil is set if it is one of this gate's own exits, which the stub tells back. It is Never while it is still an exit.
	echoUntil time.Duration
}

// gateEchoLife is the longest that the withdrawal of an exit may wait on a full link, and its answer. An echo taken meanwhile
// would bring a dead landmark back, with a label from before its death that may outweigh this whole side.
const gateEchoLife = 30 * time.Second

func (t *Table) isSpare(r uint16, l label) bool {
	return l&atGate != 0 && (l.weight() == t.gate.weight || t.isNear(r))
}

func (t *Table) levelTaken(r uint16, slot int, s spare) Level {
	if s.echoUntil != 0 || t.isSpare(r, s.label) || t.ports[slot].bypass.rests {
		return None
	}
	return t.lowered(slot, s.advert)
}

// screen returns an advert as the circuit is to take it.
func (t *Table) screen(r uint16, slot int, a advert) advert {
	o := offer{a.id, slot}
	t.gate.stale = t.gate.stale || t.ports[slot].gated && a.id.Landmark()
	if a.label&atGate == 0 && (!t.ports[slot].gated || !a.id.Landmark() || a.level == None) {
		delete(t.gate.spares, o)
		return a
	}
	if t.gate.spares == nil {
		t.gate.spares = map[offer]spare{}
	}
	s := spare{advert: a}
	if a.label.exit() && a.label&atGate == 0 {
		if s.echoUntil = t.gate.spares[o].echoUntil; t.ports[slot].crossing == tellsExits && slices.Contains(t.gate.exits, a.id) {
			s.echoUntil = wire.Never
		}
	}
	s.taken = t.levelTaken(r, slot, s)
	if t.gate.spares[o] = s; s.taken == None {
		return advert{id: a.id, label: a.label}
	}
	a.level = s.taken
	return a
}

// reviewSpares hears those again that the circuit should now take otherwise.
func (t *Table) reviewSpares(now time.Duration) {
	byID := func(a, b offer) int { return cmp.Or(cmp.Compare(a.id, b.id), a.slot-b.slot) }
	for _, o := range sorts.Sorted(maps.Keys(t.gate.spares), byID) {
		s := t.gate.spares[o]
		switch {
		case now >= s.echoUntil || t.gate.near < manyLandmarks/2: // this gate may be the one that is cut off
			s.echoUntil = 0
		case !slices.Contains(t.gate.exits, o.id):
			s.echoUntil = min(s.echoUntil, now+gateEchoLife)
			t.gate.sparesAt = min(cmp.Or(t.gate.sparesAt, wire.Never), s.echoUntil)
		}
		t.gate.spares[o] = s
		if r, ok := t.find(o.id); ok && s.taken != t.levelTaken(r, o.slot, s) {
			t.hear(now, o.slot, s.advert)
		}
	}
}

// Two gates that count a changing network may differ for long enough that one takes the other's exits. Those then hide their own
// way round, and keep that gate lighter for good. But it tells all that it has, and so shows the other gate landmarks that both
// reach by fast links. That one then rests the link, in both directions, until the fields have found the way round.

// bypassTime is longer than such fields linger in a place that has really been cut off, and than the way round takes.
const bypassTime = 5 * time.Second

// A bypass is what a gate has seen of a way round one of its links.
type bypass struct {
	seen, rests bool
	since       time.Duration // that seen has been so
}

// reviewBypass returns when to look again.
func (t *Table) reviewBypass(now time.Duration, slot int, summarises bool) time.Duration {
	b, seen := &t.ports[slot].bypass, false
	for o, s := range t.gate.spares {
		if summarises && !seen && o.slot == slot && s.label == 0 && s.limit.unpack().Thin < VeryThin {
			r, ok := t.find(o.id)
			seen = ok && t.isNear(r)
		}
	}
	if seen != b.seen {
		b.seen, b.since = seen, now
	}
	if b.rests != seen && now < b.since+bypassTime {
		return b.since + bypassTime
	}
	b.rests = seen
	return wire.Never
}

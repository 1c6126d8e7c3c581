package field

import (
	"cmp"
	"maps"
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
	peer  bool  // both gates had one weight when it came
	asked bool  // the friend is to tell it again
}

// outdated reports whether a spare outweighs this side only because that has lost a few landmarks since. Its gate would
// have lost them too, and may be dead.
func (t *Table) outdated(s spare) bool {
	return s.peer && s.label.weight() > t.gate.weight && !s.label.weight().dwarfs(t.gate.weight) && t.gate.near >= manyLandmarks
}

// gateEchoLife is the longest that the withdrawal of an exit may wait on a full link, and its answer. An echo taken meanwhile
// would bring a dead landmark back, with a label from before its death that may outweigh this whole side.
const gateEchoLife = 30 * time.Second

// isEcho reports whether a stub tells back an exit that this gate has lately given. A small side may be the one that is cut off.
func (t *Table) isEcho(a advert) bool {
	return a.label.exit() && a.label&atGate == 0 && t.gate.given[a.id] != 0 && t.gate.near >= manyLandmarks/2
}

// noteGiven remembers the exits for a while after they have ceased to be, if a large side has given them.
func (t *Table) noteGiven(now time.Duration, large bool) {
	g := &t.gate
	for id, until := range g.given {
		if g.given[id] = min(until, now+gateEchoLife); now >= until {
			delete(g.given, id)
		}
	}
	if large && g.given == nil {
		g.given = map[wire.ID]time.Duration{}
	}
	for _, id := range g.exits {
		if large {
			g.given[id] = wire.Never
		}
	}
	for _, until := range g.given {
		g.sparesAt = min(cmp.Or(g.sparesAt, wire.Never), until)
	}
}

func (t *Table) isSpare(r uint16, l label) bool {
	return l&atGate != 0 && (l.weight() == t.gate.weight || t.isNear(r))
}

func (t *Table) levelTaken(r uint16, slot int, a advert) Level {
	if t.isEcho(a) || t.isSpare(r, a.label) || t.ports[slot].bypass.rests {
		return None
	}
	return t.lowered(slot, a)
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
	s := spare{advert: a, taken: t.levelTaken(r, slot, a), peer: a.label&atGate != 0 && a.label.weight() == t.gate.weight}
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
		switch r, ok := t.find(o.id); {
		case !ok || s.taken == t.levelTaken(r, o.slot, s.advert):
		case !t.outdated(s):
			t.hear(now, o.slot, s.advert)
		case !s.asked:
			s.asked = true
			t.gate.spares[o] = s
			t.askAgain(o.slot)
			t.ports[o.slot].haste |= Quick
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

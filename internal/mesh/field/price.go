package field

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// Hundreds of fields cross a hot link, and each that feels a change of its price must be told again all round it.
// So a field feels a price only in notches, at thresholds of its own. A small change then moves a few fields far, and
// leaves the rest alone, while the traffic of all of them together still follows the price smoothly.
//
// A busy field has too much of the traffic for that. It feels the price exactly, and its sag is told finely and at once.
const (
	notch = 4 * Neper
	// A price that only wobbles by this much either way moves no field across a threshold.
	play = Neper

	busyBand = Neper / 4
	busyFor  = 5 * time.Second
	mostBusy = 32
)

// A toll is a link's price.
type toll struct{ exact, steady Level }

func (t toll) movedTo(price Level) toll {
	return toll{price, min(max(t.steady, price-play), price+play, 2*price)}
}

type busyField struct {
	id    wire.ID
	until time.Duration
}

// Busy says that much of this node's traffic follows a field.
func (t *Table) Busy(now time.Duration, id wire.ID) {
	t.busy = slices.DeleteFunc(t.busy, func(b busyField) bool { return b.id == id || b.until <= now })
	if len(t.busy) < mostBusy {
		t.busy = append(t.busy, busyField{id, now + busyFor})
	}
}

func (t *Table) forgetBusy(now time.Duration) {
	t.busy = slices.DeleteFunc(t.busy, func(b busyField) bool { return b.until <= now })
}

func (t *Table) isBusy(r uint16) bool {
	return slices.ContainsFunc(t.busy, func(b busyField) bool { return b.id == t.rows[r].id })
}

// price is what a field feels of the price of the link in a slot.
func (t *Table) price(r uint16, slot int) Level {
	if t.ports[slot].toll.exact == 0 {
		return 0
	}
	return t.felt(r, slot, t.ports[slot].toll)
}

func (t *Table) felt(r uint16, slot int, toll toll) Level {
	if t.isBusy(r) {
		return toll.exact
	}
	threshold := Level(wire.Mix(uint64(t.rows[r].id)^t.index.salt+uint64(slot)) % uint64(notch))
	return (toll.steady + threshold) / notch * notch
}

// reprice solves the fields that feel a change of price.
func (t *Table) reprice(now time.Duration, slot int, price Level) {
	p, was := &t.ports[slot], t.ports[slot].toll
	if p.toll = was.movedTo(price); p.toll == was {
		return
	}
	for i := range t.rows {
		if r := uint16(i); price == 0 || t.price(r, slot) != t.felt(r, slot, was) {
			t.solve(now, r, false)
		}
	}
}

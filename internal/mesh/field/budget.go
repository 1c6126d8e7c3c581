package field

import "harborline.example/voltmesh/internal/wire"

// Limits on the fields that friends can make a node hold. One friend can be the first to offer only half of either,
// so it cannot crowd out the others. Adverts for further fields are counted, and asked for again once there is room.
const (
	MaxFields    = 1 << 15
	MaxLandmarks = 1 << 12
)

// nobody pays for this node's own rows, which are never refused. No link has this slot.
const nobody = 64

// budgets count rows by the low bit of their IDs: small fields, and then landmarks.
type budgets struct {
	payer  []uint8 // by row
	all    [2]uint16
	bySlot [nobody + 1][2]uint16
}

var most = [2]uint16{MaxFields, MaxLandmarks}

func (b *budgets) allows(id wire.ID, slot int) bool { return b.under(most[id&1], int(id&1), slot) }

func (b *budgets) under(rows uint16, kind, slot int) bool {
	return b.all[kind] < rows && b.bySlot[slot][kind] < rows/2
}

func (b *budgets) charge(r uint16, id wire.ID, slot int) {
	if int(r) == len(b.payer) {
		b.payer = wire.Extend(b.payer, 1)
	}
	b.payer[r] = uint8(slot)
	b.all[id&1]++
	b.bySlot[slot][id&1]++
}

func (b *budgets) refund(r uint16, id wire.ID) {
	b.all[id&1]--
	b.bySlot[b.payer[r]][id&1]--
}

// Swamped reports whether some friend has used up its budget, or most of that for small fields, which no honest network comes near.
func (t *Table) Swamped() bool {
	for slot := range t.ports {
		if !t.budgets.under(MaxFields/4*3, 0, slot) || t.ports[slot].refused[1] {
			return true
		}
	}
	return false
}

// askForRefused follows a sweep. No level is ever refreshed, so a field that was refused would be missing for good.
// It waits until a quarter of the budget is free, so that a table that stays nearly full does not ask over and over.
func (t *Table) askForRefused() {
	for slot := range t.ports {
		for kind, refused := range t.ports[slot].refused {
			if refused && t.budgets.under(most[kind]/4*3, kind, slot) {
				t.ports[slot].refused[kind] = false
				t.askAgain(slot)
			}
		}
	}
}

func (t *Table) askAgain(slot int) {
	p := &t.ports[slot]
	p.asksAgain, p.haste = true, p.haste|Routine
	t.wake(slot)
}

// tellAgain queues all that the friend in a slot has been told.
func (t *Table) tellAgain(slot int) {
	for r := range t.rows {
		if t.cellsOf(uint16(r))[slot]&told != 0 {
			t.mark(uint16(r), slot, stale, Routine)
		}
	}
}

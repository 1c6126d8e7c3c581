package field

import "harborline.example/voltmesh/internal/wire"

// Limits on the fields that friends can make a node hold. One friend can be the first to offer only half of either,
// so it cannot crowd out the others. Adverts for further fields are counted and ignored.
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

func (b *budgets) allows(id wire.ID, slot int) bool {
	most := [2]uint16{MaxFields, MaxLandmarks}[id&1]
	return b.all[id&1] < most && b.bySlot[slot][id&1] < most/2
}

func (b *budgets) charge(r uint16, id wire.ID, slot int) {
	if int(r) == len(b.payer) {
		b.payer = extend(b.payer, 1)
	}
	b.payer[r] = uint8(slot)
	b.all[id&1]++
	b.bySlot[slot][id&1]++
}

func (b *budgets) refund(r uint16, id wire.ID) {
	b.all[id&1]--
	b.bySlot[b.payer[r]][id&1]--
}

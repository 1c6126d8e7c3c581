package directory

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// Links can grow longer toward an anchor alone, and then a node sees nothing of its field's retreat. So an anchor that
// loses the field says so. The rim may have moved several hops, so its word retraces the withdrawal until it meets the field.
const (
	lossMemory   = 20 * time.Second // a withdrawal may take a tick for each hop
	mostRetraced = 8                // hops
)

// A loss is a field that has receded from the friend in a slot.
type loss struct {
	id    wire.ID
	slot  int
	until time.Duration
}

// losses are the latest, in a ring.
type losses struct {
	ring [32]loss
	next int
}

// wayBack is the slot of the friend that a field lately receded from first, or -1. Later ones only lost an echo.
func (w *Wayside) wayBack(now time.Duration, id wire.ID) int {
	for _, l := range w.losses.ring {
		if friend := w.relay.Links.At(l.slot); l.id == id && now < l.until && friend != nil && friend.State().InCircuit() {
			return l.slot
		}
	}
	return -1
}

// noteLoss returns the way back.
func (w *Wayside) noteLoss(now time.Duration, id wire.ID, slot int) int {
	if first := w.wayBack(now, id); first >= 0 {
		return first
	}
	l := &w.losses
	l.ring[l.next], l.next = loss{id, slot, now + lossMemory}, (l.next+1)%len(l.ring)
	return slot
}

func (d *Directory) fieldReceded(now time.Duration, id wire.ID, slot int, gone bool) {
	slot = d.Wayside.noteLoss(now, id, slot)
	d.hedgeNow(now, id)
	if gone && d.book != nil && d.book.roll.members[id].stamp != 0 {
		d.relay.SendBy(now, slot, packetOf(relay.Address{ID: id}, message{verb: verbShort, subject: d.relay.Landmark}))
	}
}

// passShort sends such word on, if it has no other way from here. Its number counts those hops.
func (w *Wayside) passShort(now time.Duration, to relay.Address, m message) {
	if slot := w.wayBack(now, to.ID); slot >= 0 && m.number < mostRetraced && !w.relay.Reaches(to) {
		m.number++
		w.relay.SendBy(now, slot, packetOf(to, m))
	}
}

package directory

import (
	"time"

	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

// Links can grow longer toward an anchor alone, and then a node sees nothing of its field's retreat. So an anchor that
// loses the field says so. The rim may have moved several hops, so its word retraces the withdrawal until it meets the field.
const (
	lossMemory   = 3 * time.Second
	mostRetraced = 8 // hops
)

// A loss is a field that the friend in a slot has withdrawn.
type loss struct {
	id    wire.ID
	slot  int
	until time.Duration
}

// losses are the latest, in a ring.
type losses struct {
	ring [16]loss
	next int
}

func (d *Directory) fieldLost(now time.Duration, id wire.ID, slot int) {
	l := &d.losses
	l.ring[l.next], l.next = loss{id, slot, now + lossMemory}, (l.next+1)%len(l.ring)
	if _, anchored := d.roll.anchored[id]; anchored {
		d.relay.SendBy(now, slot, packetOf(relay.Address{ID: id}, message{verb: verbShort, subject: d.relay.Landmark}))
	}
}

// passShort sends such word on, if it has no other way from here. Its version counts those hops.
func (d *Directory) passShort(now time.Duration, to relay.Address, m message) {
	if m.version >= mostRetraced || d.relay.Reaches(to) {
		return
	}
	for _, l := range d.losses.ring {
		if friend := d.relay.Links.At(l.slot); l.id == to.ID && now < l.until && friend != nil && friend.State().InCircuit() {
			m.version++
			d.relay.SendBy(now, l.slot, packetOf(to, m))
			return
		}
	}
}

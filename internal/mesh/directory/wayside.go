package directory

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A Wayside is what a relay does so that other nodes can be found. It needs no disk.
type Wayside struct {
	relay  *relay.Relay
	losses losses
	hails  relay.Bucket
}

// NewWayside is for a relay that has no [Directory].
func NewWayside(r *relay.Relay) *Wayside {
	w := &Wayside{relay: r}
	r.Gist, r.Local = gist, staysOnItsSide
	r.Fields.Receded = func(now time.Duration, id wire.ID, slot int, _ bool) { w.noteLoss(now, id, slot) }
	return w
}

// Passing sees each directory packet that comes from the friend in a slot, before it is routed.
func (w *Wayside) Passing(now time.Duration, slot int, p *relay.Packet) {
	switch m, err := parseMessage(p.Payload); {
	case err != nil:
	case m.verb == verbHello:
		w.passHello(now, slot, p, m)
	case m.verb == verbWards:
		w.passWards(now, slot, p, m)
	case m.verb == verbTether:
		w.relay.Tether(now, slot, p)
	case m.verb == verbShort:
		w.passShort(now, p.To, m)
	case m.verb == verbHail:
		w.passHail(now, slot, m)
	}
}

// passHello tells a hello's sender if its field ends at the friend in that slot, by way of that friend.
// The hello goes on, since the field may reach the anchor by another way.
func (w *Wayside) passHello(now time.Duration, slot int, p *relay.Packet, m message) {
	if m.number&helloReported == 0 && w.relay.Fields.Level(p.From) == field.None {
		m.number |= helloReported
		p.Payload = m.encode()
		w.relay.SendBy(now, slot, packetOf(relay.Address{ID: p.From}, message{verb: verbShort, subject: p.To.ID}))
	}
}

// passWards does the same for a stub's landmark, whose warden could not answer it.
func (w *Wayside) passWards(now time.Duration, slot int, p *relay.Packet, m message) {
	if m.field(laterShort) != 0 && w.relay.Fields.Level(m.subject) == field.None {
		w.relay.SendBy(now, slot, packetOf(relay.Address{ID: m.subject}, message{verb: verbWarded, subject: p.To.ID, later: m.later}))
		m.later = nil
		p.Payload = m.encode()
	}
}

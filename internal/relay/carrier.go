package relay

import (
	"net/netip"
	"time"

	"harborline.example/voltmesh/internal/field"
	"harborline.example/voltmesh/internal/link"
	"harborline.example/voltmesh/internal/wire"
)

// A parcel's first byte.
const (
	parcelAdverts  = iota // adverts
	parcelPacket          // previews behind their length, then a packet
	parcelPressure        // see pressure
)

const (
	// A body that waited this long in one node tells its sender to slow down.
	congestedAfter = 150 * time.Millisecond

	maxPreviews = (2 + MaxAnchors) * field.MaxAdvert
)

// carrier is the relay as its links see it.
type carrier Relay

func (c *carrier) Transmit(to netip.AddrPort, packet []byte) { c.host.Transmit(to, packet) }

func (c *carrier) Next(now time.Duration, slot int) (link.Parcel, time.Duration) {
	r, port := (*Relay)(c), &c.ports[slot]
	if parcel := port.pressure.next(r.load.gate); parcel != nil {
		return link.Parcel{Bytes: parcel, Mail: true}, 0
	}
	adverts, again := r.nextAdverts(now, slot)
	if adverts != nil {
		return link.Parcel{Bytes: adverts, Owner: batch{}}, 0
	}
	if p := r.dequeue(now, slot); p != nil {
		return link.Parcel{Bytes: r.wrap(now, slot, p), Mail: !p.Upkeep, Owner: p}, 0
	}
	return link.Parcel{}, min(again, port.pressure.nextRelease())
}

func (r *Relay) wrap(now time.Duration, slot int, p *Packet) []byte {
	var space [maxPreviews]byte
	previews := r.Fields.Preview(slot, space[:0], p.To.ID)
	for _, anchor := range p.To.Anchors.List() {
		previews = r.Fields.Preview(slot, previews, anchor)
	}
	if p.Kind == Directory { // its answer will follow the sender's field back
		previews = r.Fields.Preview(slot, previews, p.From)
	}
	if len(previews)+len(p.Payload) > MaxPayload {
		previews = nil
	}
	if port := &r.ports[slot]; p.Kind == Body {
		p.Congested = p.Congested || port.len() > 0 && now-p.since > congestedAfter
	} else if p.Kind == Directory { // its own lane is quick, but it can tell what a body would meet
		p.Congested = p.Congested || r.wait(slot) > congestedAfter
	}
	b := make([]byte, 0, 2+len(previews)+maxEnvelope+len(p.Payload))
	r.charge(now, slot, p)
	return p.append(wire.AppendBytes(append(b, parcelPacket), previews))
}

func (c *carrier) Deliver(now time.Duration, slot int, seq uint32, parcel []byte) {
	if (*Relay)(c).unwrap(now, slot, seq, parcel) != nil {
		c.BadParcels++
	}
}

func (r *Relay) unwrap(now time.Duration, slot int, seq uint32, parcel []byte) error {
	in, port := wire.NewReader(parcel), &r.ports[slot]
	switch kind := in.Byte(); {
	case in.Err() != nil:
	case kind == parcelAdverts:
		port.heardSeq = seq
		return r.Fields.Hear(now, slot, in.Rest())
	case kind == parcelPressure:
		return r.hearPressure(now, slot, seq, in)
	case kind == parcelPacket:
		previews := in.Bytes(maxPreviews)
		p, err := readPacket(in)
		if err == nil && seq > port.heardSeq {
			err = r.Fields.Hear(now, slot, previews)
		}
		if err == nil {
			r.host.Seen(now, r.Links.At(slot), p)
			r.admit(now, p)
			r.pushBack(now, slot, p)
		}
		return err
	}
	return wire.ErrMalformed
}

func (c *carrier) Acknowledged(_ time.Duration, slot int, owner any) {
	switch owner := owner.(type) {
	case batch:
		c.ports[slot].telling = false
	case *Packet:
		(*Relay)(c).endCustody(owner)
	}
}

func (c *carrier) Changed(now time.Duration, slot int) {
	r, l, p := (*Relay)(c), c.Links.At(slot), &c.ports[slot]
	was := p.state
	p.state = l.State()
	switch {
	case p.state == link.Closed:
		r.Fields.Disconnect(now, slot)
	case l.ExpectedDelay() > 0:
		r.Fields.Connect(now, slot, r.Cable(l), p.state.InCircuit())
	}
	if p.state != link.Up {
		p.credit = 0
		r.detour(now, slot)
	}
	if p.state == link.Closed {
		*p = port{}
	}
	if flipped := was.InCircuit() != p.state.InCircuit(); flipped || p.state == link.Up {
		r.host.LinkChanged(now, l, flipped)
	}
}

package relay

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// A signal may cross its first link inside a message of the layer above, which has the friend hold it until something is
// on its disk. It is then a byte that says whether it goes far, its sender's anchors, its address, its head and the rest.

// WayBack returns the link by which a signal for that node would retrace one of its packets, or nil.
func (r *Relay) WayBack(now time.Duration, id wire.ID) *link.Link {
	if f := r.footprints.find(now, id, r.id); f != nil && r.ports[f.slot].state == link.Up && !r.follows(id) {
		return r.Links.At(int(f.slot))
	}
	return nil
}

// Entrust returns one of this node's signals in the form that a friend's Escort takes.
func (r *Relay) Entrust(now time.Duration, to *link.Link, p *Packet) []byte {
	p.From = r.id
	r.show(Sent, nil, p)
	r.retraces(now, p)
	r.show(Left, to, p)
	far := r.goesFar(now, p)
	r.ports[to.Slot].escortsFar = far
	b := p.FromAnchors.Append(wire.AppendBool(nil, far))
	b = p.To.Anchors.Append(wire.AppendID(b, p.To.ID))
	return append(wire.AppendBytes(b, p.Payload[:p.Head]), p.Payload[p.Head:]...)
}

// Escort sends a friend's signal on, as if it had just come by their link.
func (r *Relay) Escort(now time.Duration, friend wire.ID, signal []byte) {
	in := wire.NewReader(signal)
	p := &Packet{Kind: Signal, Hops: 1, From: friend, far: in.Bool(), FromAnchors: ReadAnchors(in), To: Address{in.ID(), ReadAnchors(in)}}
	head := in.Bytes(MaxHead)
	p.Payload, p.Head = slices.Concat(head, in.Rest()), len(head)
	switch l := r.Links.Find(friend); {
	case in.Err() != nil || len(p.Payload) > MaxPayload:
		r.BadParcels++
	case l != nil:
		p.cameBy = l.Slot + 1
		r.show(Escorted, l, p)
		r.retraces(now, p)
		r.tread(now, l.Slot, p)
		r.admit(now, p)
	}
}

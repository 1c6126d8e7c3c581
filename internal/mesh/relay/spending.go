package relay

import (
	"cmp"

	"harborline.example/voltmesh/internal/mesh/link"
)

// Spending is bytes on a link, by what they were for.
type Spending struct {
	Bodies        uint64
	Receipts      uint64 // with probes and traces
	Copies        uint64 // all that passes between a node and its keepers
	LookUps       uint64
	Registrations uint64 // all of the directory that no message caused
	Notices       uint64
	Adverts       uint64
	Upkeep        uint64 // handshakes, pings, bare acknowledgements and pushing back
}

// Apportion adds the size of a datagram that is now in the host's Transmit. The packets in it share its headers.
func (r *Relay) Apportion(datagram []byte, size int, to *Spending) {
	shareOut(r.Links.Cargo(datagram), size, func(cargo any, size int) {
		switch cargo := cargo.(type) {
		case batch:
			to.Adverts += uint64(size)
		case bundle:
			cargo.divide(size, func(p *Packet, share int) { *to.accountOf(p) += uint64(share) })
		default:
			to.Upkeep += uint64(size)
		}
	})
}

// shareOut divides the size of a train among its loads. Any other cargo has all of it.
func shareOut(cargo any, size int, each func(cargo any, size int)) {
	loads, isTrain := cargo.([]link.Load)
	if !isTrain {
		each(cargo, size)
	}
	rest := 0
	for _, l := range loads {
		rest += l.Bytes
	}
	for _, l := range loads {
		share := size * l.Bytes / rest
		each(l.Cargo, share)
		size, rest = size-share, rest-l.Bytes
	}
}

// Itemise is like Apportion, and shows each packet with its share of the bytes. A datagram with no packets is one item.
func (r *Relay) Itemise(datagram []byte, size int, item func(cause string, p *Packet, bytes int)) {
	shareOut(r.Links.Cargo(datagram), size, func(cargo any, size int) {
		if packets, ok := cargo.(bundle); ok {
			packets.divide(size, func(p *Packet, share int) { item(cmp.Or(kindCauses[min(p.Kind, kinds)], "other"), p, share) })
			return
		}
		cause, _ := causeOf(cargo)
		item(cause, nil, size)
	})
}

// divide shares the size of a datagram among its packets.
func (b bundle) divide(size int, each func(p *Packet, share int)) {
	rest := 0
	for _, p := range b {
		rest += p.packed
	}
	for _, p := range b {
		share := size * p.packed / rest
		each(p, share)
		size, rest = size-share, rest-p.packed
	}
}

func (s *Spending) accountOf(p *Packet) *uint64 {
	switch p.Kind {
	case Body:
		return &s.Bodies
	case Keeping:
		return &s.Copies
	case Notice:
		return &s.Notices
	case Directory, Bulk:
		if p.Upkeep {
			return &s.Registrations
		}
		return &s.LookUps
	}
	return &s.Receipts
}

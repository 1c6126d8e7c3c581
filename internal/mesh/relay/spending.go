package relay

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
	switch cargo := r.Links.Cargo(datagram).(type) {
	case batch:
		to.Adverts += uint64(size)
	case bundle:
		rest := 0
		for _, p := range cargo {
			rest += p.packed
		}
		for _, p := range cargo {
			share := size * p.packed / rest
			*to.accountOf(p) += uint64(share)
			size, rest = size-share, rest-p.packed
		}
	default:
		to.Upkeep += uint64(size)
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

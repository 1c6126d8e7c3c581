package udp

import (
	"net/netip"
	"slices"
	"unique"

	"harborline.example/voltmesh/internal/mesh/link"
)

// The headers of UDP, with those of each version of IP.
const ipv4Headers, ipv6Headers = 28, 48

// An endpoint is as small as a pointer, so that no packet allocates one.
type endpoint struct{ address unique.Handle[netip.AddrPort] }

// Endpoint stands for a UDP address. It is nil if that is not valid.
func Endpoint(a netip.AddrPort) link.Endpoint {
	if !a.IsValid() {
		return nil
	}
	return endpoint{unique.Make(unmap(a))}
}

// Address undoes [Endpoint]. It is not valid for an endpoint of another transport.
func Address(e link.Endpoint) netip.AddrPort {
	if e, ours := e.(endpoint); ours {
		return e.address.Value()
	}
	return netip.AddrPort{}
}

func (e endpoint) String() string { return e.address.Value().String() }

func (e endpoint) Transport() link.Transport {
	if e.address.Value().Addr().Is6() {
		return link.Transport{MTU: link.MaxPacket, Overhead: ipv6Headers}
	}
	return link.Transport{MTU: link.MaxPacket, Overhead: ipv4Headers}
}

// senders are the endpoints that were lately heard. A process that has just been woken has cold caches, and [Endpoint]
// then costs more than opening the packet.
type senders struct {
	addresses [16]netip.AddrPort
	endpoints [16]link.Endpoint
	next      int
}

func (s *senders) endpoint(a netip.AddrPort) link.Endpoint {
	i := slices.Index(s.addresses[:], a)
	if i < 0 {
		i, s.next = s.next, (s.next+1)%len(s.addresses)
		s.addresses[i], s.endpoints[i] = a, Endpoint(a)
	}
	return s.endpoints[i]
}

package udp

import (
	"context"
	"net"
	"net/netip"
	"time"

	"harborline.example/voltmesh/internal/host/inet"
)

const (
	// maxDatagram is above any packet of the protocol. A longer one is cut, and then fails its authentication.
	maxDatagram = 1500
	// socketBuffer holds the bursts of many friends at once. The kernel charges only for what is queued, and Linux
	// grants no more than net.core.rmem_max.
	socketBuffer = 4 << 20
	// socketPause keeps a read that goes on failing from spinning the node.
	socketPause = 100 * time.Millisecond
)

// A datagram's packet is valid until the handler that is given it returns.
type datagram struct {
	from    netip.AddrPort
	packet  []byte
	arrived time.Time // when it reached the machine
}

// A Socket is a UDP socket of the node.
type Socket struct {
	conn    *net.UDPConn
	local   netip.Addr
	retired bool // it is about to be closed; this needs the owner's mutex
	platformSocket
}

// Listen binds an address.
func Listen(ctx context.Context, config net.ListenConfig, address string) (*Socket, error) {
	packets, err := inet.ListenOn(ctx, config, (*net.ListenConfig).ListenPacket, "udp", address)
	if err != nil {
		return nil, err
	}
	conn := packets.(*net.UDPConn)
	// A system that refuses the size keeps its default, which only costs resends.
	conn.SetReadBuffer(socketBuffer)
	conn.SetWriteBuffer(socketBuffer)
	s := &Socket{conn: conn, local: conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()}
	if err := s.prepare(); err != nil {
		conn.Close()
		return nil, err
	}
	return s, nil
}

// LocalAddr is the address that was bound.
func (s *Socket) LocalAddr() net.Addr { return s.conn.LocalAddr() }

// Close waits for a burst that is being handed over.
func (s *Socket) Close() error { return s.conn.Close() }

// Reaches reports whether the socket can send to that kind of address. One on the IPv6 wildcard speaks both kinds.
func (s *Socket) Reaches(to netip.Addr) bool {
	return to.Is4() == s.local.Is4() || s.local == netip.IPv6Unspecified()
}

// unmap gives an IPv4 address its one form, however the socket saw it.
func unmap(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

package daemon

import (
	"context"
	"net"
	"net/netip"
	"time"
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

// A socket is a UDP socket of the node.
type socket struct {
	conn    *net.UDPConn
	local   netip.Addr
	retired bool // it is about to be closed; this needs the daemon's mutex
	platformSocket
}

func listen(ctx context.Context, config net.ListenConfig, address string) (*socket, error) {
	packets, err := listenOn(ctx, config, (*net.ListenConfig).ListenPacket, "udp", address)
	if err != nil {
		return nil, err
	}
	conn := packets.(*net.UDPConn)
	// A system that refuses the size keeps its default, which only costs resends.
	conn.SetReadBuffer(socketBuffer)
	conn.SetWriteBuffer(socketBuffer)
	s := &socket{conn: conn, local: conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()}
	if err := s.prepare(); err != nil {
		conn.Close()
		return nil, err
	}
	return s, nil
}

func (s *socket) Close() error { return s.conn.Close() }

// reaches reports whether the socket can send to that kind of address. One on the IPv6 wildcard speaks both kinds.
func (s *socket) reaches(to netip.Addr) bool {
	return to.Is4() == s.local.Is4() || s.local == netip.IPv6Unspecified()
}

// unmap gives an IPv4 address its one form, however the socket saw it.
func unmap(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

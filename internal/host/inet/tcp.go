package inet

import (
	"cmp"
	"context"
	"net"
	"syscall"
)

// longestSegment keeps TCP's packets within the 1,280 bytes that every path carries, as the node's UDP packets are. A narrow path, as
// with PPPoE or a tunnel, may drop longer ones and never say so. The handshake tells the other end, so one end's limit serves both.
const longestSegment = 1280 - 40 - 20 // less the headers of IPv6 and TCP

// Dial connects by TCP, in segments that pass a narrow path. It finds a host as [LookUp] does.
func Dial(ctx context.Context, dialer net.Dialer, address string) (net.Conn, error) {
	dialer.Control = func(_, _ string, raw syscall.RawConn) error { return raw.Control(limitSegments) }
	host, port, _ := net.SplitHostPort(address)
	if !isLocal(host) {
		return dialer.DialContext(ctx, "tcp", address)
	}
	found, err := LookUp(ctx, dialer.Resolver, host)
	for _, ip := range found {
		conn, failure := dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip.String(), port))
		if failure == nil {
			return conn, nil
		}
		err = cmp.Or(err, failure)
	}
	return nil, err
}

// LimitSegments has the connections that a listener takes from now on pass a narrow path.
func LimitSegments(listener net.Listener) {
	if socket, ok := listener.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			raw.Control(limitSegments)
		}
	}
}

package inet

import (
	"net"
	"net/netip"
)

// ForHouse has a listener on all addresses hang up on callers from outside the house. One on a named address is left as it is.
func ForHouse(listener net.Listener) net.Listener {
	if address, ok := listener.Addr().(*net.TCPAddr); ok && !address.IP.IsUnspecified() {
		return listener
	}
	return houseListener{listener}
}

type houseListener struct{ net.Listener }

func (l houseListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || inHouse(ipOf(conn.LocalAddr()), ipOf(conn.RemoteAddr())) {
			return conn, err
		}
		conn.Close()
	}
}

func ipOf(address net.Addr) netip.Addr { return address.(*net.TCPAddr).AddrPort().Addr().Unmap() }

// inHouse takes an IPv6 caller on the node's own network too, since houses have global addresses there.
func inHouse(own, caller netip.Addr) bool {
	return !caller.IsGlobalUnicast() || caller.IsPrivate() || caller.Is6() && netip.PrefixFrom(own, 64).Contains(caller)
}

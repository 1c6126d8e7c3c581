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
		if err != nil || inHouse(ipOf(conn.LocalAddr()), ipOf(conn.RemoteAddr()), net.InterfaceAddrs) {
			return conn, err
		}
		conn.Close()
	}
}

func ipOf(address net.Addr) netip.Addr { return address.(*net.TCPAddr).AddrPort().Addr().Unmap() }

// inHouse takes a caller on the node's own network too, since not every house has private addresses. But beside a
// private IPv4 network, another is taken for a router's outside.
func inHouse(own, caller netip.Addr, networks func() ([]net.Addr, error)) (near bool) {
	if !caller.IsGlobalUnicast() || caller.IsPrivate() {
		return true
	} else if caller.Is6() {
		return netip.PrefixFrom(own, 64).Contains(caller)
	}
	all, _ := networks() // with none known, it is outside
	for _, address := range all {
		if network, ok := address.(*net.IPNet); ok && network.IP.To4() != nil {
			if network.IP.IsPrivate() {
				return false
			}
			near = near || network.IP.Equal(own.AsSlice()) && network.Contains(caller.AsSlice())
		}
	}
	return near
}

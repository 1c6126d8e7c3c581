package inet

import (
	"net"
	"net/netip"
	"slices"
)

// HostsOf returns the hosts at which a browser finds a server that listens on host. If that is all of them, loopback is first.
func HostsOf(host string) (hosts []string, _ error) {
	if ip, _ := netip.ParseAddr(host); host != "" && !ip.IsUnspecified() {
		return []string{host}, nil
	}
	addresses, err := net.InterfaceAddrs()
	var private, public []string
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok && network.IP.IsPrivate() {
			private = append(private, network.IP.String())
		} else if ok && network.IP.IsGlobalUnicast() {
			public = append(public, network.IP.String())
		}
	}
	return slices.Concat([]string{"127.0.0.1"}, private, public), err
}

// HostsForPhones leaves out what [ForHouse] does not answer, and loopback if there is another.
func HostsForPhones(host string) []string {
	hosts, _ := HostsOf(host)
	hosts = append(hosts[:1], slices.DeleteFunc(hosts[1:], func(host string) bool {
		ip := netip.MustParseAddr(host)
		return !inHouse(ip, ip, net.InterfaceAddrs)
	})...)
	return hosts[min(1, len(hosts)-1):]
}

// Package inet has what links and forwards share in binding an address, finding a host and connecting to it.
package inet

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strconv"
)

// ListenOn calls a method of config for "udp" or "tcp". A wildcard takes both IPv4 and IPv6 if the system has them.
// Package net would find that out by way of the loopback interface, which may not be up yet.
func ListenOn[T any](ctx context.Context, config net.ListenConfig, method func(*net.ListenConfig, context.Context, string, string) (T, error), network, address string) (T, error) {
	literal, _ := netip.ParseAddrPort(address)
	if ip, err := NumberZone(literal.Addr()); err == nil && ip.Zone() != "" {
		address = netip.AddrPortFrom(ip, literal.Port()).String()
	}
	if host, port, err := net.SplitHostPort(address); err == nil && (host == "" || literal.Addr().IsUnspecified()) {
		both := config
		both.Control = takeBothKinds
		if opened, err := method(&both, ctx, network+"6", "[::]:"+port); err == nil {
			return opened, nil
		}
	}
	return method(&config, ctx, network, address)
}

// NumberZone puts its interface's present number in place of a zone's name. Package net remembers old numbers.
func NumberZone(ip netip.Addr) (netip.Addr, error) {
	if _, err := strconv.Atoi(ip.Zone()); err == nil || ip.Zone() == "" {
		return ip, nil
	}
	device, err := net.InterfaceByName(ip.Zone())
	if err != nil {
		return ip, fmt.Errorf("%s: %w", ip.Zone(), err)
	}
	return ip.WithZone(strconv.Itoa(device.Index)), nil
}

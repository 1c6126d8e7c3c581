package inet

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// serverLead is how long the name servers have a .local name to themselves. Some offices use that domain for their own.
	serverLead = 2 * time.Second
	// Wi-Fi does not resend a multicast, so the question is repeated.
	multicastTries, multicastGap = 3, time.Second
)

var multicastDNS = netip.MustParseAddrPort("224.0.0.251:5353")

// LookUp returns a host's addresses, with their zones. The resolver may be nil.
func LookUp(ctx context.Context, resolver *net.Resolver, host string) ([]netip.Addr, error) {
	return orByMulticast(ctx, host, func(ctx context.Context, host string) (found []netip.Addr, _ error) {
		answers, err := resolver.LookupIPAddr(ctx, host) // only this call keeps zones
		for _, each := range answers {
			ip, _ := netip.AddrFromSlice(each.IP)
			found = append(found, ip.Unmap().WithZone(each.Zone))
		}
		return found, err
	})
}

// LookUpIPv4 is like [LookUp], but does not wait for IPv6 addresses.
func LookUpIPv4(ctx context.Context, resolver *net.Resolver, host string) ([]netip.Addr, error) {
	return orByMulticast(ctx, host, func(ctx context.Context, host string) ([]netip.Addr, error) {
		return resolver.LookupNetIP(ctx, "ip4", host)
	})
}

func isLocal(host string) bool {
	return strings.HasSuffix(strings.ToLower(strings.TrimSuffix(host, ".")), ".local")
}

// orByMulticast asks the house's networks for a .local name that the usual look-up does not find soon. Other programs leave that to
// the C library, which this one is built without.
func orByMulticast(ctx context.Context, host string, usual func(context.Context, string) ([]netip.Addr, error)) ([]netip.Addr, error) {
	if !isLocal(host) {
		return usual(ctx, host)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var known []netip.Addr
	var failure error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if known, failure = usual(ctx, rooted(host)); failure == nil {
			known, failure = withinHouse(known, func() bool {
				_, err := usual(ctx, strings.ToLower(rand.Text())+".local.")
				return err == nil
			})
		}
	}()
	select {
	case <-ended:
		if failure == nil {
			return known, nil
		}
	case <-time.After(serverLead):
	}
	for range multicastTries {
		if found := askHouse(ctx, host); len(found) > 0 {
			return found, nil
		}
	}
	if <-ended; failure != nil {
		return nil, fmt.Errorf("no machine in the house answers to %s by multicast DNS, or a firewall here drops the answer, which comes from UDP port 5353; and %w", host, failure)
	}
	return known, nil
}

// rooted rules out search domains, one of which may have a wildcard.
func rooted(host string) string { return strings.TrimSuffix(host, ".") + "." }

// withinHouse drops the addresses that a .local name cannot have. Some providers' name servers give their own page for any name,
// and that may have a private address. So one that is on none of this machine's networks counts only if the server knows no made-up name.
func withinHouse(found []netip.Addr, answersAnyName func() bool) ([]netip.Addr, error) {
	all, _ := net.InterfaceAddrs() // with none known, the machine reaches nothing
	answersAnyName = sync.OnceValue(answersAnyName)
	inside := slices.DeleteFunc(slices.Clone(found), func(ip netip.Addr) bool {
		ip = ip.Unmap().WithZone("")
		return !slices.ContainsFunc(all, func(address net.Addr) bool {
			network, _ := netip.ParsePrefix(address.String())
			return network.Contains(ip) && inHouse(network.Addr(), ip, net.InterfaceAddrs)
		}) && (!ip.IsPrivate() || answersAnyName())
	})
	if len(inside) == 0 {
		return nil, fmt.Errorf("the name server gives %v, which is outside the house", found)
	}
	return inside, nil
}

// askHouse asks on each of the house's IPv4 networks, and returns the first answer. A stranger on a router's outside gets no say.
func askHouse(ctx context.Context, host string) (found []netip.Addr) {
	ctx, cancel := context.WithTimeout(ctx, multicastGap)
	defer cancel()
	var asking sync.WaitGroup
	var first sync.Once
	all, _ := net.InterfaceAddrs() // with none known, nobody answers
	for _, address := range all {
		network, _ := netip.ParsePrefix(address.String())
		if own := network.Addr(); own.Is4() && !own.IsLoopback() && inHouse(own, own, net.InterfaceAddrs) {
			asking.Go(func() {
				if answer := askNetwork(ctx, network, host); len(answer) > 0 {
					first.Do(func() { found = answer; cancel() })
				}
			})
		}
	}
	asking.Wait()
	return found
}

// askNetwork has package net write the question and read the answer. A question from any port but 5353 is answered as a name
// server would: RFC 6762, 6.7.
func askNetwork(ctx context.Context, network netip.Prefix, host string) []netip.Addr {
	resolver := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		// A multicast leaves by the interface that has its source address.
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: network.Addr().AsSlice()})
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { socket.Close() })
		return neighbours{socket, network}, nil
	}}
	found, _ := resolver.LookupNetIP(ctx, "ip4", rooted(host))
	// A neighbour must not lead the node to a server that only this machine can reach.
	return slices.DeleteFunc(found, func(ip netip.Addr) bool { return !ip.IsGlobalUnicast() && !ip.IsLinkLocalUnicast() })
}

// neighbours are all the machines on one network, in the shape of a connection to a name server.
type neighbours struct {
	*net.UDPConn
	network netip.Prefix
}

func (n neighbours) Write(question []byte) (int, error) {
	return n.WriteToUDPAddrPort(question, multicastDNS)
}

// Read ignores what comes from beyond that network: RFC 6762, 11.
func (n neighbours) Read(answer []byte) (int, error) {
	for {
		size, from, err := n.ReadFromUDPAddrPort(answer)
		if err != nil || n.network.Contains(from.Addr()) || from.Addr().IsLinkLocalUnicast() {
			return size, err
		}
	}
}

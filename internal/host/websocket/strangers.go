package websocket

import (
	"net/netip"
	"slices"
)

// A place is what a stranger's connection is grouped by, widest first: three networks of its address, those of the address that a
// reverse proxy gives, and how far it has come. So whoever lies about the second part displaces only those that share the first.
type place struct {
	networks [6]netip.Prefix
	step     step
}

type step uint8

const (
	connected step = iota
	upgraded
	answered // but a recorded dial is too
	proven
)

func networksOf(address netip.Addr) (networks []netip.Prefix) {
	lengths := []int{32, 48, 64}
	if address = address.Unmap(); address.Is4() {
		lengths = []int{16, 24, 32}
	}
	for _, bits := range lengths {
		network, _ := address.Prefix(bits)
		networks = append(networks, network)
	}
	return networks
}

// greediest returns the oldest connection of the largest group within the largest group, and so on.
func greediest(all []*incoming) *incoming {
	for level := range len(place{}.networks) {
		all = largest(all, func(in *incoming) netip.Prefix { return in.networks[level] })
	}
	return largest(all, func(in *incoming) step { return in.step })[0]
}

// largest takes the group with the oldest connection, of those that are as large.
func largest[K comparable](all []*incoming, key func(*incoming) K) []*incoming {
	groups := map[K][]*incoming{}
	for _, in := range all {
		groups[key(in)] = append(groups[key(in)], in)
	}
	return groups[key(slices.MaxFunc(all, func(a, b *incoming) int { return len(groups[key(a)]) - len(groups[key(b)]) }))]
}

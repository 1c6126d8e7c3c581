//go:build linux

package fleet

import (
	"math"
	"math/rand/v2"
	"slices"
)

// filesPerWebSocket are the relay's connections to the two ends.
const filesPerWebSocket = 2

// drawLinks returns a share of so many links, in order.
func drawLinks(links int, share float64, seed uint64) []int {
	drawn := rand.New(rand.NewPCG(seed, 0)).Perm(links)[:int(math.Round(share*float64(links)))]
	return slices.Sorted(slices.Values(drawn))
}

// wayOf says where a node dials its friend on a link, or else where it listens for that friend's WebSocket. Only the
// link's A dials one, as a home does whose uplink blocks UDP.
func (f *fleet) wayOf(node, friend, link int) (dial, listenWS string) {
	if radio := f.relay.RadioAddress(link, node); radio != "" {
		return radio, ""
	}
	switch _, onWebSocket := slices.BinarySearch(f.webSockets, link); {
	case !onWebSocket:
		return f.relay.StandIn(friend).String(), ""
	case f.scenario.Links[link].A == node:
		return f.relay.WebSocketURL(link), ""
	}
	return "", f.relay.ListenWS(node).String()
}

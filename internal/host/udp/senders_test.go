package udp

import (
	"math/rand/v2"
	"net/netip"
	"testing"
)

func TestEachSenderKeepsItsEndpointAmongMany(t *testing.T) {
	var recent senders
	dice := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		a := netip.AddrPortFrom(netip.MustParseAddr("::ffff:127.0.0.1"), uint16(dice.IntN(2*len(recent.addresses))))
		if got := recent.endpoint(a); got != Endpoint(a) {
			t.Fatalf("%v became %v", a, got)
		}
	}
}

package node

import (
	"net/netip"
	"time"
)

// A Machine is what a host on a real machine offers besides. The simulator's need not.
type Machine interface {
	// Elapsed says how long ago the "now" of the call in progress was.
	Elapsed() time.Duration
	// TransmitFromOtherPort is like Transmit, from a port that is not the usual one. If the address answers only
	// there, Transmit must then use that port for it too.
	TransmitFromOtherPort(to netip.AddrPort, packet []byte)
}

func (n *Node) useMachine(host LinkHost) {
	if m, ok := host.(Machine); ok {
		n.relay.Links.Elapsed, n.relay.Links.FromOtherPort = m.Elapsed, m.TransmitFromOtherPort
	}
}

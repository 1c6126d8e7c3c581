package node

import (
	"io"
	"time"
)

// A Machine is what a host on a real machine offers besides. The simulator's need not.
type Machine interface {
	// Elapsed says how long ago the "now" of the call in progress was.
	Elapsed() time.Duration
	// Entropy gives random bytes that cannot be worked out later from what is in memory.
	Entropy() io.Reader
	// TransmitFromOtherPort is like Transmit, from a port that is not the usual one. If the address answers only
	// there, Transmit must then use that port for it too.
	TransmitFromOtherPort(to Endpoint, packet []byte)
}

// Radios is what a host offers besides, if it has radios with a limit on airtime.
type Radios interface {
	// AirtimeOwed says how long the allowance of the radio that reaches an endpoint needs to be whole again.
	AirtimeOwed(to Endpoint) time.Duration
}

// SpareAirtime is how many bytes of copies the node can make now, and leave its radios enough for mail.
func (n *Node) SpareAirtime() (bytes int) {
	const holders = 2
	return n.relay.Links.SpareAirtime(holders)
}

func (n *Node) useMachine(host LinkHost) {
	if r, ok := host.(Radios); ok {
		n.relay.Links.Owed = r.AirtimeOwed
	}
	if m, ok := host.(Machine); ok {
		n.relay.Links.Elapsed, n.relay.Links.FromOtherPort = m.Elapsed, m.TransmitFromOtherPort
		n.relay.Links.Entropy = m.Entropy()
	}
}

package main

import (
	"testing"

	"harborline.example/voltmesh/internal/long"
)

// The router drops all that comes from the node's own port, as one does that has a wrong entry for it.
func TestNetworkWhoseUsualPortIsStuck(t *testing.T) {
	long.Test(t)
	t.Parallel()
	home, public := newHost(t), newHost(t)
	cable("wire", home, "192.0.2.1/24", public, "192.0.2.2/24")
	public.shell(`nft 'table ip stuck { chain in { type filter hook input priority 0; udp sport 7117 drop; }; }'`)
	a, b := residents(home, public, "192.0.2.2:7117")
	a.reaches(b, "192.0.2.2:7117")
	b.reaches(a, "192.0.2.1:")
}

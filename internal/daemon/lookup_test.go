package daemon

import (
	"net/netip"
	"testing"

	"harborline.example/voltmesh/internal/host/udp"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

func TestAHostNameIsLookedUpWhileTheLinkIsOnASpare(t *testing.T) {
	f := &friend{up: true, ways: []way{newWay("clinic.test:7117"), newWay("192.0.2.2:7117")}}
	f.ways[0].found = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7117")}
	fs := friends{list: []*friend{f}}
	for wanted, w := range f.ways {
		names, again := fs.toLookUp(func() map[identity.Name]node.Endpoint {
			return map[identity.Name]node.Endpoint{f.Certificate.Name: udp.Endpoint(w.found[0])}
		})
		if len(names) != wanted || again == 0 {
			t.Errorf("with the link at %s, it looks up %q, and again after %s", w.address, names, again)
		}
	}
}

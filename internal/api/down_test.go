package api

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/host/udp"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

func TestALinkThatIsDownSuspectsAFirewallOnlyIfNothingIsHeard(t *testing.T) {
	friend := node.FriendStatus{Name: "b", Address: udp.Endpoint(netip.MustParseAddrPort("192.0.2.1:1"))}
	for name, c := range map[string]struct {
		Status
		suspects bool
	}{
		"silence":             {Status{Uptime: time.Minute}, true},
		"just started":        {Status{Uptime: time.Second}, false},
		"another is up":       {Status{Uptime: time.Minute, Node: node.Status{Friends: []node.FriendStatus{{Up: true}}}}, false},
		"another was up":      {Status{Uptime: time.Minute, DownFor: map[identity.Name]time.Duration{"c": 1}}, false},
		"a stranger is heard": {Status{Uptime: time.Minute, Node: node.Status{BadPackets: 1}}, false},
	} {
		if why := c.whyDown(friend); strings.Contains(why, "block UDP") != c.suspects {
			t.Errorf("%s: %s", name, why)
		}
	}
}

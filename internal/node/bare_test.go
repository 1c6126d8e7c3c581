package node_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/host/udp"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/node"
)

// An outlet keeps what is transmitted, until the other end takes it.
type outlet struct{ packets [][]byte }

func (o *outlet) Transmit(_ node.Endpoint, p []byte) { o.packets = append(o.packets, bytes.Clone(p)) }
func (*outlet) LinkChanged(identity.Name, bool)      {}

func (o *outlet) pour(now time.Duration, from node.Endpoint, receive func(now, waited time.Duration, from node.Endpoint, packet []byte)) {
	for ; len(o.packets) > 0; o.packets = o.packets[1:] {
		receive(now, 0, from, o.packets[0])
	}
}

// A neighbour is the host of a relay that holds no field.
type neighbour struct {
	outlet
	got []relay.Packet
}

func (n *neighbour) Arrived(_ time.Duration, p *relay.Packet) {
	n.got = append(n.got, relay.Packet{Kind: p.Kind, Payload: bytes.Clone(p.Payload)})
}
func (*neighbour) Seen(time.Duration, *link.Link, *relay.Packet)       {}
func (*neighbour) Delayed(time.Duration, *relay.Packet, time.Duration) {}
func (*neighbour) LinkChanged(time.Duration, *link.Link, bool)         {}

func TestARelayWithNoStoreSaysThatAFieldEndsBeforeIt(t *testing.T) {
	authority := identity.NewKeys(identity.Seed{})
	member := func(name identity.Name) identity.Self {
		keys := identity.NewKeys(identity.Seed{}.Derive(string(name)))
		return identity.Self{Keys: keys, Certificate: identity.Issue(authority, name, keys.Public()), Authority: authority.Public().Verify}
	}
	var mastHost outlet
	var farmHost neighbour
	there := udp.Endpoint(netip.MustParseAddrPort("127.0.0.1:1"))
	mast, farm := node.NewBare(member("mast"), identity.Seed{1}, &mastHost), relay.New(member("farm"), identity.Seed{2}, &farmHost)
	if err := mast.SetFriends(0, []node.Friend{{Certificate: member("farm").Certificate, Address: there}}); err != nil {
		t.Fatal(err)
	}
	farm.AddFriend(member("mast").Certificate).Configure(0, there, 0)
	for now := ms; now < 6*time.Second; now += ms {
		if now == 5*time.Second {
			hello := make([]byte, 9)
			farm.SendBy(now, 0, &relay.Packet{Kind: relay.Directory, Upkeep: true, To: relay.Address{ID: 7}, Payload: hello})
		}
		farmHost.pour(now, there, mast.Receive)
		mastHost.pour(now, there, farm.Links.Receive)
		mast.Advance(now)
		farm.Advance(now)
		farm.Links.Advance(now)
	}
	if !slices.ContainsFunc(farmHost.got, func(p relay.Packet) bool { return p.Kind == relay.Directory }) {
		t.Errorf("the hello had no answer; the link is %+v", mast.Status().Friends)
	}
}

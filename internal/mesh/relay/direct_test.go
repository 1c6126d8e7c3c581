package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

const sealedText, sealedTag = "a datagram", "and its long tag"

func TestOnlyADatagramForTheFriendOnAThinLinkLosesItsTag(t *testing.T) {
	for name, c := range map[string]struct {
		kbitPerS, to int
		change       func(n *network, p *Packet)
		direct       bool
	}{
		"thin":       {32, 1, func(*network, *Packet) {}, true},
		"fast":       {1000, 1, func(*network, *Packet) {}, false},
		"relayed":    {32, 2, func(*network, *Packet) {}, false},
		"other keys": {32, 1, func(_ *network, p *Packet) { p.SealedFor = &identity.ExchangeKey{1} }, false},
		"rerouted": {32, 1, func(n *network, p *Packet) {
			p.suit(n.stations[0].Links.At(0))
			p.To.ID = n.stations[2].id
		}, false},
		"0c78beb7": {32, 1, func(n *network, _ *Packet) {
			n.stations[0].Links.Revision, n.stations[1].Links.Revision = link.FirstRevision, link.FirstRevision
		}, false},
	} {
		n := newNetwork(3, [3]int{0, 1, c.kbitPerS}, [3]int{1, 2, c.kbitPerS})
		n.run(10 * time.Second)
		home, to := n.stations[0], n.stations[c.to]
		p := &Packet{Kind: Signal, To: Address{ID: to.id}, FromAnchors: Anchors{3}, Payload: []byte(sealedText + sealedTag), Head: 2, SealedFor: &to.self.Certificate.Keys.Exchange}
		if c.change(n, p); p.To.ID != to.id {
			to = n.stations[2]
		}
		caught := &catcher{to, nil}
		to.host = caught
		home.Send(n.now, p)
		if n.run(5 * time.Second); len(caught.got) != 1 {
			t.Fatalf("%s: %d packets came", name, len(caught.got))
		}
		got, want := caught.got[0], sealedText+sealedTag
		if c.direct {
			want = sealedText
		}
		vouched := got.VouchedBy != nil && *got.VouchedBy == home.self.Certificate.Keys.Exchange
		if string(got.Payload) != want || vouched != c.direct || got.From != home.id || got.FromAnchors != p.FromAnchors {
			t.Errorf("%s: %+v came", name, got)
		}
	}
}

// A friend vouches only for itself, so nothing that comes direct speaks for a third node, or goes on to one.
func FuzzDirect(f *testing.F) {
	n := newNetwork(3, [3]int{0, 1, 32}, [3]int{1, 2, 32})
	friend, home := n.stations[0], n.stations[1]
	for _, from := range []*station{friend, n.stations[2]} {
		f.Add(parcelOf(&Packet{Kind: Body, From: from.id, Payload: []byte(sealedText + sealedTag), Head: 2, Repeat: true, direct: true}))
	}
	f.Fuzz(func(t *testing.T, parcel []byte) {
		home.ports[0].phrases = phrases{}
		if len(parcel) < 2 {
			return
		}
		p := home.readPacket(0, parcel[1], wire.NewReader(parcel[2:]), 1)
		if p != nil && (p.Hops == directHops || p.VouchedBy != nil && (p.From != friend.id || p.To.ID != home.id || p.Kind > Keeping)) {
			t.Fatalf("%+v was read", p)
		}
	})
}

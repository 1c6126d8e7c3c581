package post

import (
	"bytes"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A desk is a service with no links. What it sends is caught on its way out.
type desk struct {
	*Service
	caught *relay.Packet
	got    []Datagram
}

func (*desk) Transmit(link.Endpoint, []byte)                {}
func (*desk) Seen(time.Duration, *link.Link, *relay.Packet) {}
func (*desk) LinkChanged(time.Duration, *link.Link, bool)   {}
func (*desk) Reachable(time.Duration, identity.Name)        {}
func (d *desk) Arrived(_ time.Duration, p *relay.Packet)    { d.caught = p }
func (d *desk) Receive(_ time.Duration, got Datagram)       { d.got = append(d.got, got) }

type user struct{ *desk }

func (user) Delayed(time.Duration, identity.Name, time.Duration) {}

func newDesk(network byte, name identity.Name) *desk {
	authority, keys := identity.NewKeys(identity.Seed{network}), identity.NewKeys(identity.Seed{network}.Derive(string(name)))
	return deskOf(identity.Self{Keys: keys, Certificate: identity.Issue(authority, name, keys.Public()), Authority: authority.Public().Verify})
}

func deskOf(self identity.Self) *desk {
	d := &desk{}
	r := relay.New(self, identity.Seed{}, d)
	d.Service = NewService(self, identity.Seed{1}, disk.MemoryCache{}, r)
	d.Directory, d.User = directory.New(0, self, identity.Seed{}, false, disk.MemoryCache{}, r, d.Service), user{d}
	return d
}

func (d *desk) seal(to *desk, text string, withCertificate bool) *relay.Packet {
	d.Found(0, directory.Finding{Address: relay.Address{ID: to.id}, Record: directory.Record{Certificate: to.self.Certificate}})
	d.peers.get(to.id).knowsUs = !withCertificate
	d.relay.Landmark = to.id // makes the packet arrive here
	d.relay.Fields.Hold(0, to.id, 1)
	d.Send(0, to.self.Certificate.Name, Body, []byte(text))
	d.relay.Advance(0)
	return d.caught
}

func (d *desk) take(p *relay.Packet) {
	d.Service.Receive(0, &relay.Packet{From: p.From, Payload: bytes.Clone(p.Payload)})
}

func TestOnlyTheAddresseeCanOpenAndNobodyCanAlter(t *testing.T) {
	home, clinic, relayNode := newDesk(1, "home"), newDesk(1, "clinic"), newDesk(1, "relay")
	p := home.seal(clinic, "need insulin", true)
	if bytes.Contains(p.Payload, []byte("insulin")) {
		t.Fatal("the body is in the clear")
	}
	relayNode.take(p)
	home.take(&relay.Packet{From: clinic.id, Payload: p.Payload})
	clinic.take(&relay.Packet{From: relayNode.id, Payload: p.Payload})
	clinic.take(newDesk(2, "home").seal(clinic, "forged", true))
	clinic.Service.Receive(0, &relay.Packet{From: p.From, FromAnchors: relay.Anchors{1}, Payload: bytes.Clone(p.Payload)})
	for i := range p.Payload {
		altered := bytes.Clone(p.Payload)
		altered[i] ^= 1
		clinic.take(&relay.Packet{From: p.From, Payload: altered})
	}
	if n := len(relayNode.got) + len(home.got) + len(clinic.got); n > 0 {
		t.Fatalf("%d datagrams opened that should not", n)
	}
	if clinic.take(p); len(clinic.got) != 1 || clinic.got[0].From != "home" || string(clinic.got[0].Payload) != "need insulin" {
		t.Fatalf("got %+v", clinic.got)
	}
}

func TestDatagramWaitsForItsSendersCertificate(t *testing.T) {
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
	if clinic.take(home.seal(clinic, "hello", false)); len(clinic.got) != 0 {
		t.Fatal("it opened with no certificate")
	}
	if clinic.Found(0, directory.Finding{Address: relay.Address{ID: home.id}, Record: directory.Record{Certificate: home.self.Certificate}}); len(clinic.got) != 1 {
		t.Fatal("it stayed shut")
	}
}

func FuzzReceive(f *testing.F) {
	p := newDesk(1, "home").seal(newDesk(1, "clinic"), "hello", true)
	f.Add(p.Payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		clinic := newDesk(1, "clinic")
		clinic.Service.Receive(0, &relay.Packet{Kind: relay.Notice, Payload: payload})
		if clinic.take(&relay.Packet{From: p.From, Payload: payload}); len(clinic.got) > 0 != bytes.Equal(payload, p.Payload) {
			t.Fatalf("got %+v", clinic.got)
		}
	})
}

func TestANoticeLimitsOnlyAWayThatVoltagesDoNotShow(t *testing.T) {
	const anchor, thin = 7, 8
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
	home.Found(0, directory.Finding{Address: relay.Address{ID: clinic.id, Anchors: relay.Anchors{anchor}}, Record: directory.Record{Certificate: clinic.self.Certificate}})
	home.relay.Fields.Hold(0, anchor, 1)
	home.quotes.add(&relay.Packet{To: relay.Address{ID: clinic.id}, Payload: []byte("a seal")})
	home.hearNotice(0, append(append(wire.AppendMillis(wire.AppendID(nil, clinic.id), time.Second), thin), "seal"...))
	if limit, _ := home.Way(0, "clinic"); limit.Thin != thin {
		t.Errorf("beyond its anchor the limit is %+v", limit)
	}
	home.relay.Fields.Hold(0, clinic.id, 1)
	if limit, _ := home.Way(0, "clinic"); limit.Thin != 0 {
		t.Errorf("within its field the limit is %+v", limit)
	}
}

func TestAnAnswerThatFindsNoRouteLeavesOnceThereIsOne(t *testing.T) {
	for _, after := range []time.Duration{keptFor / 2, keptFor} {
		home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
		clinic.take(home.seal(clinic, "are you there", true))
		clinic.Send(0, "home", Signal, []byte("yes"))
		clinic.relay.Landmark = home.id // makes the packet arrive here
		clinic.relay.Fields.Hold(after, home.id, 1)
		clinic.recheck(after, home.id, false)
		clinic.caught = nil
		if clinic.relay.Advance(after); (clinic.caught != nil && clinic.caught.Kind == relay.Signal) != (after < keptFor) {
			t.Errorf("with a route after %s, it sent %+v", after, clinic.caught)
		}
	}
}

func TestADatagramNamesTheBootsOfBothEnds(t *testing.T) {
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
	home.boot, clinic.boot = 5, 7
	if clinic.take(home.seal(clinic, "hello", true)); len(clinic.got) != 1 || clinic.got[0].Boot != 5 || clinic.got[0].OwnBoot != 7 {
		t.Fatalf("got %+v", clinic.got)
	}
}

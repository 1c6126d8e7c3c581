package relay

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/host/udp"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// These relays have no mail above them, so nothing that they lose is ever sent again.

type station struct {
	*Relay
	net      *network
	self     identity.Self
	address  link.Endpoint
	mostHeld int
}

type datagram struct {
	at       time.Duration
	from, to link.Endpoint
	bytes    []byte
}

type air []datagram

func (a air) Len() int           { return len(a) }
func (a air) Less(i, j int) bool { return a[i].at < a[j].at }
func (a air) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *air) Push(d any)        { *a = append(*a, d.(datagram)) }
func (a *air) Pop() (d any) {
	d, *a = (*a)[len(*a)-1], (*a)[:len(*a)-1]
	return d
}

type network struct {
	stations []*station
	air      air
	now      time.Duration
	dice     *rand.Rand
	sent     uint32
	arrived  map[uint32]time.Duration

	loss       float64
	sending    func(*station, []byte) // if set, is called for each datagram that is sent
	waited     time.Duration          // by each datagram, for a processor
	beforeEach func()                 // if set, is called before each datagram arrives
}

func (s *station) Transmit(to link.Endpoint, packet []byte) {
	if s.net.sending != nil {
		s.net.sending(s, packet)
	}
	if n := s.net; n.dice.Float64() > n.loss {
		heap.Push(&n.air, datagram{n.now + 5*time.Millisecond, s.address, to, slices.Clone(packet)})
	}
}
func (*station) Seen(time.Duration, *link.Link, *Packet)     {}
func (*station) LinkChanged(time.Duration, *link.Link, bool) {}
func (s *station) Arrived(now time.Duration, p *Packet) {
	if p.Kind == Body {
		s.net.arrived[binary.BigEndian.Uint32(p.Payload)] = now
	}
}

// newNetwork takes links as {a, b, kbit/s}. Every node's field reaches all.
func newNetwork(nodes int, links ...[3]int) *network {
	n := &network{loss: 0.02, dice: rand.New(rand.NewPCG(1, 1)), arrived: map[uint32]time.Duration{}}
	for i := range nodes {
		name := identity.Name(fmt.Sprint("n", i))
		keys := identity.NewKeys(identity.Seed{byte(i)})
		s := &station{net: n, address: udp.Endpoint(netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+i)))}
		s.self = identity.Self{Keys: keys, Certificate: identity.Certificate{Name: name, Keys: keys.Public()}}
		s.Relay = New(s.self, identity.Seed{byte(i), 1}, s)
		s.Fields.Hold(0, s.id, field.Top/2)
		n.stations = append(n.stations, s)
	}
	for _, l := range links {
		a, b := n.stations[l[0]], n.stations[l[1]]
		a.AddFriend(b.self.Certificate).Configure(0, b.address, l[2])
		b.AddFriend(a.self.Certificate).Configure(0, a.address, l[2])
	}
	n.run(5 * time.Second)
	return n
}

func (n *network) send(from, to int) (number uint32) { return n.sendAs(from, to, false) }

func (n *network) sendAs(from, to int, urgent bool) (number uint32) {
	n.sent++
	payload := binary.BigEndian.AppendUint32(nil, n.sent)
	n.stations[from].Send(n.now, &Packet{Urgent: urgent, To: Address{ID: n.stations[to].id}, Payload: append(payload, make([]byte, 100)...)})
	return n.sent
}

func (n *network) run(d time.Duration) {
	for until := n.now + d; n.now < until; n.now += time.Millisecond {
		for len(n.air) > 0 && n.air[0].at <= n.now {
			d := heap.Pop(&n.air).(datagram)
			if n.beforeEach != nil {
				n.beforeEach()
			}
			n.stations[udp.Address(d.to).Port()-1].Links.Receive(n.now, n.waited, d.from, d.bytes)
		}
		for _, s := range n.stations {
			s.Advance(n.now)
			s.Links.Advance(n.now)
			s.mostHeld = max(s.mostHeld, s.Held())
		}
	}
}

func (n *network) expectAll(t *testing.T, within time.Duration) {
	t.Helper()
	for until := n.now + within; len(n.arrived) < int(n.sent) && n.now < until; {
		n.run(time.Second)
	}
	if len(n.arrived) != int(n.sent) {
		t.Fatalf("%d of %d bodies arrived", len(n.arrived), n.sent)
	}
}

func TestFloodedNameLosesNothingAndSlowsNobodyElse(t *testing.T) {
	n := newNetwork(5, [3]int{0, 1, 20000}, [3]int{1, 2, 20000}, [3]int{2, 3, 250}, [3]int{2, 4, 20000})
	for range 5000 {
		n.send(0, 3)
	}
	n.run(3 * time.Second)
	bystander := n.send(0, 4)
	if n.run(200 * time.Millisecond); n.arrived[bystander] == 0 {
		t.Error("a body for another name waited behind the flood")
	}
	if n.expectAll(t, time.Minute); n.stations[2].mostHeld > 500 {
		t.Errorf("the relay before the thin link held %d bodies", n.stations[2].mostHeld)
	}
}

// Each node of a ring sends more than any can hold to those a few steps on, so all gates close in a circle.
func TestFullRingNeitherDropsNorDeadlocks(t *testing.T) {
	long.Test(t)
	const nodes = 9
	var links [][3]int
	for i := range nodes {
		links = append(links, [3]int{i, (i + 1) % nodes, 8000})
	}
	n := newNetwork(nodes, links...)
	for i := range 2 * closeAt * nodes {
		n.send(i%nodes, (i+2+i/nodes%3)%nodes)
	}
	if n.run(time.Second); n.stations[0].load.gate.hops == 0 || n.stations[0].load.reviewAt == wire.Never {
		t.Fatal("the gates did not close")
	}
	n.expectAll(t, 3*time.Minute)
}

// No name is busy, and the node before the thin link has no other way up until the fields feel its price.
func TestManyQuietNamesLeaveAHotLinkWhichThenSettles(t *testing.T) {
	const names, thin = 20, 250
	links := [][3]int{{0, 1, thin}, {0, 2, 2000}, {2, 3, 2000}, {3, 4, 2000}, {4, 1, 2000}}
	for i := range names {
		links = append(links, [3]int{1, 5 + i, 2000})
	}
	n := newNetwork(5+names, links...)
	hot := n.stations[0].Links.At(0)
	for window := range 12 {
		before := hot.MailBytes
		for i := range 1500 { // in 5 s, about twice what the link can take
			n.send(0, 5+i%names)
			n.run(time.Duration(3+i%3/2) * time.Millisecond)
		}
		use := float64(hot.MailBytes-before) * 8 / 1000 / 5 / thin
		if waiting := int(n.sent) - len(n.arrived); window > 0 && (use < 0.3 || use > 0.8 || waiting > 50) {
			t.Errorf("after %d s the link is %.2f used, and %d bodies are on their way", 5*window, use, waiting)
		}
	}
}

func TestPacketsThatWaitTogetherCrossTogether(t *testing.T) {
	n := newNetwork(2, [3]int{0, 1, 250})
	for range 400 {
		n.send(0, 1)
	}
	n.expectAll(t, 5*time.Second)
	if each := n.stations[0].Links.At(0).MailBytes / 400; each > 140 {
		t.Errorf("104 bytes of payload cost %d on the wire", each)
	}
}

// The bodies were to step round a link that had gone quiet, by way of a friend who has since stopped them.
func TestBodiesThatAreStoppedOnADetourTurnBack(t *testing.T) {
	n := newNetwork(4, [3]int{0, 1, 10000}, [3]int{1, 2, 10000}, [3]int{2, 3, 10000})
	sender := n.stations[1]
	sender.ports[0].stops, sender.ports[0].firstLapse = map[wire.ID]time.Duration{n.stations[3].id: wire.Never}, wire.Never
	for range 4 * stopAt {
		n.sent++
		p := &Packet{To: Address{ID: n.stations[3].id}, Payload: binary.BigEndian.AppendUint32(nil, n.sent)}
		p.deadEnds, p.cameBy = []uint16{shortID(sender.id)}, 1
		sender.SendBy(n.now, 0, p)
	}
	n.expectAll(t, 2*time.Second)
}

package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/udp"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// A stub is a friend with real links and a real relay but no mail, so that no disk limits what it sends.
type stub struct {
	*relay.Relay
	arrived *atomic.Int64
	ready   atomic.Bool // it has a way to the stub that it sends to

	mu     sync.Mutex
	socket *udp.Socket
	bind   *udp.Bind
	now    time.Duration
}

func (s *stub) Transmit(to link.Endpoint, packet []byte) { s.bind.Send(s.now, to, packet) }

func (*stub) Seen(time.Duration, *link.Link, *relay.Packet)       {}
func (*stub) Delayed(time.Duration, *relay.Packet, time.Duration) {}
func (s *stub) LinkChanged(time.Duration, *link.Link, bool)       {}

func (s *stub) Arrived(_ time.Duration, p *relay.Packet) {
	if p.Kind == relay.Body {
		s.arrived.Add(1)
	}
}

func newStub(m, friend *member, arrived *atomic.Int64) *stub {
	settings, err := folder.Load(m.dir)
	check(m.t, err)
	socket, err := udp.Listen(m.t.Context(), net.ListenConfig{}, m.listen)
	check(m.t, err)
	s := &stub{socket: socket, arrived: arrived}
	papers := settings.Membership
	self := identity.Self{Keys: identity.NewKeys(settings.Seed), Certificate: papers.Certificate, Authority: papers.Network.Authority}
	s.Relay = relay.New(self, settings.Seed.Derive("stub"), s) // the keys are new, and used for this one boot
	s.AddFriend(settings.Friends[0].Certificate).Configure(0, udp.Endpoint(netip.MustParseAddrPort(friend.listen)), 0)
	s.Fields.Hold(0, s.ID(), field.Top)
	return s
}

// run sends packets to another stub while any are left, until the benchmark ends.
func (s *stub) run(ctx context.Context, to *stub, size int, convoys bool, left *atomic.Int64) {
	const ahead = 64
	start, payload := time.Now(), make([]byte, size)
	event := func(hear func()) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if ctx.Err() != nil {
			return
		}
		s.now = time.Since(start)
		if hear(); !convoys {
			s.bind.Flush(s.now)
		}
		for s.Held() < ahead && left.Load() > 0 && left.Add(-1) >= 0 {
			s.Send(s.now, &relay.Packet{Kind: relay.Body, To: relay.Address{ID: to.ID()}, Payload: payload})
		}
		s.Advance(s.now)
		s.Links.Advance(s.now)
		s.bind.Flush(s.now)
		s.ready.Store(s.Reaches(relay.Address{ID: to.ID()}))
	}
	s.bind = udp.NewBind(s.socket, log.Default(), func(burst udp.Burst) { event(func() { s.bind.Deliver(s.now, burst, s.Links) }) })
	s.bind.Serve(s.socket)
	defer s.socket.Close()
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		event(func() {})
	}
}

// BenchmarkRelay has four friends send pieces of messages to one another through one node. They send each packet by itself,
// as quiet nodes do, or in convoys, as busy ones do.
func BenchmarkRelay(b *testing.B) {
	for _, c := range []struct {
		name    string
		size    int
		convoys bool
	}{{"300B", 300, false}, {"900B", 900, false}, {"convoys", 900, true}} {
		b.Run(c.name, func(b *testing.B) {
			var left, arrived atomic.Int64
			var stubs []*stub
			authority := newAuthority(b)
			center := enroll(authority, "hub")
			for i := range 4 {
				friend := enroll(authority, fmt.Sprint("friend-", i))
				befriend(center, friend)
				stubs = append(stubs, newStub(friend, center, &arrived))
			}
			center.startMeasured()
			var running sync.WaitGroup
			b.Cleanup(running.Wait)
			for i, s := range stubs {
				running.Go(func() { s.run(b.Context(), stubs[(i+1)%len(stubs)], c.size, c.convoys, &left) })
			}
			for _, s := range stubs {
				eventually(b, "a route", s.ready.Load)
			}
			center.measure(b, "packet", func() {
				left.Store(int64(b.N))
				eventually(b, "every packet to arrive", func() bool { return arrived.Load() >= int64(b.N) })
			})
			if s := center.status(); s.Forwarded > uint64(b.N)*101/100 || s.OverloadDrops > 0 {
				b.Errorf("after %d packets: %+v", b.N, s)
			}
		})
	}
}

package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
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
	conn    *net.UDPConn
	arrived *atomic.Int64
	ready   atomic.Bool // it has a way to the stub that it sends to
}

func (s *stub) Transmit(to link.Endpoint, packet []byte) {
	s.conn.WriteToUDPAddrPort(packet, udp.Address(to))
}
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
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(m.listen)))
	check(m.t, err)
	check(m.t, conn.SetReadBuffer(4<<20))
	s := &stub{conn: conn, arrived: arrived}
	papers := settings.Membership
	self := identity.Self{Keys: identity.NewKeys(settings.Seed), Certificate: papers.Certificate, Authority: papers.Network.Authority}
	s.Relay = relay.New(self, settings.Seed.Derive("stub"), s) // the keys are new, and used for this one boot
	s.AddFriend(settings.Friends[0].Certificate).Configure(0, udp.Endpoint(netip.MustParseAddrPort(friend.listen)), 0)
	s.Fields.Hold(0, s.ID(), field.Top)
	return s
}

// run sends packets to another stub while any are left, until the socket is closed.
func (s *stub) run(to *stub, size int, left *atomic.Int64) {
	const ahead = 64
	buffer, start := make([]byte, link.MaxPacket), time.Now()
	for payload := make([]byte, size); ; {
		now := time.Since(start)
		for s.Held() < ahead && left.Load() > 0 && left.Add(-1) >= 0 {
			s.Send(now, &relay.Packet{Kind: relay.Body, To: relay.Address{ID: to.ID()}, Payload: payload})
		}
		s.Advance(now)
		s.Links.Advance(now)
		s.ready.Store(s.Reaches(relay.Address{ID: to.ID()}))
		s.conn.SetReadDeadline(start.Add(min(max(s.Due(), now+time.Millisecond), now+5*time.Millisecond)))
		n, from, err := s.conn.ReadFromUDPAddrPort(buffer)
		if err == nil {
			s.Links.Receive(time.Since(start), 0, udp.Endpoint(from), buffer[:n])
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

// BenchmarkRelay has four friends send pieces of messages to one another through one node.
func BenchmarkRelay(b *testing.B) {
	for _, size := range []int{300, 900} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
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
			defer running.Wait()
			for i, s := range stubs {
				defer s.conn.Close()
				running.Go(func() { s.run(stubs[(i+1)%len(stubs)], size, &left) })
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

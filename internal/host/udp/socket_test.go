package udp

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

func open(t *testing.T, address string) (*Socket, uint16) {
	s, err := Listen(t.Context(), net.ListenConfig{}, address)
	if err != nil && strings.Contains(address, "::") {
		t.Skip("no IPv6:", err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s, uint16(s.conn.LocalAddr().(*net.UDPAddr).Port)
}

func TestSocketCarriesBursts(t *testing.T) {
	for _, c := range []struct{ listen, reach string }{{"127.0.0.1:0", "127.0.0.1"}, {"0.0.0.0:0", "127.0.0.1"}, {"[::1]:0", "::1"}} {
		t.Run(c.listen, func(t *testing.T) {
			a, portA := open(t, c.listen)
			b, portB := open(t, c.listen)
			ip, arrived := netip.MustParseAddr(c.reach), make(chan string, 100)
			send := func(from, to int) {
				for i := from; i < to; i++ {
					a.send(netip.AddrPortFrom(ip, portB), fmt.Append(nil, i))
				}
			}
			send(0, 50) // these wait in the kernel, and come out in full bursts
			go b.serve(func(burst []datagram) {
				for _, d := range burst {
					arrived <- fmt.Sprint(d.from, " ", string(d.packet))
				}
			})
			for i := range 100 {
				if got, want := <-arrived, fmt.Sprint(netip.AddrPortFrom(ip, portA), " ", i); got != want {
					t.Fatalf("got %s, want %s", got, want)
				}
				if i >= 49 {
					send(i+1, i+2)
				}
			}
		})
	}
}

type bell chan bool

func (b bell) Receive(_, _ time.Duration, _ link.Endpoint, _ []byte) { b <- true }

func TestAPacketAllocatesNothing(t *testing.T) {
	s, port := open(t, "127.0.0.1:0")
	self, packet, arrived := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port), make([]byte, 1200), make(chan bool)
	var b *Bind
	b = NewBind(s, nil, func(burst Burst) { b.Deliver(0, burst, bell(arrived)) })
	b.Serve(s)
	to := Endpoint(self)
	if n := testing.AllocsPerRun(200, func() { b.Send(0, to, packet); <-arrived }); n != 0 {
		t.Errorf("%v allocations a packet", n)
	}
}

package daemon

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

func open(t *testing.T, address string) (*socket, uint16) {
	s, err := listen(t.Context(), net.ListenConfig{}, address)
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

func TestAPacketAllocatesNothing(t *testing.T) {
	s, port := open(t, "127.0.0.1:0")
	self, packet, arrived := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port), make([]byte, 1200), make(chan bool)
	go s.serve(func([]datagram) { arrived <- true })
	if n := testing.AllocsPerRun(200, func() { s.send(self, packet); <-arrived }); n != 0 {
		t.Errorf("%v allocations a packet", n)
	}
}

func TestAlarm(t *testing.T) {
	c, err := newClock()
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	rang := make(chan time.Duration, 10)
	go c.serve(func() { rang <- c.now() })
	for _, ahead := range []time.Duration{20 * time.Millisecond, 0, 5 * time.Millisecond} {
		c.setAlarm(wire.Never)
		at := c.now() + ahead
		c.setAlarm(at)
		early := 0
		for <-rang < at {
			early++
		}
		if early > 2 {
			t.Errorf("it rang %d times before its time", early)
		}
	}
}

func TestResolve(t *testing.T) {
	s, _ := open(t, "127.0.0.1:0")
	got, err := question{address: "localhost:7117"}.resolve(t.Context(), s.reaches)
	if !slices.Contains(got, netip.MustParseAddrPort("127.0.0.1:7117")) || err != nil {
		t.Errorf("got %v, %v", got, err)
	}
	if got, err := (question{address: "[::1]:7117"}).resolve(t.Context(), s.reaches); err == nil {
		t.Errorf("an IPv4 socket was given %v", got)
	}
}

func TestLogIsBoundedAndNeverBlocks(t *testing.T) {
	var out bytes.Buffer
	unread, stuck := io.Pipe()
	defer unread.Close()
	kept, blocked := newLogWriter(&out), newLogWriter(stuck)
	for range 10 * logBurst {
		fmt.Fprintln(kept, "the link flapped")
		fmt.Fprintln(blocked, "the link flapped")
	}
	kept.Close()
	blocked.Close()
	<-kept.drained
	if n := strings.Count(out.String(), "flapped"); n < logBurst-1 || n > logBurst+1 {
		t.Errorf("%d lines", n)
	}
}

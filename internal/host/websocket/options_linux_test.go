package websocket

import (
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestBothEndsKeepTheirResendsFromBackingOff(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	connect := func() (net.Conn, error) { return new(places).dial(t.Context(), "tcp", l.Addr().String()) }
	for end, open := range []func() (net.Conn, error){connect, persistentListener{l}.Accept} {
		conn, err := open()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		raw, _ := conn.(syscall.Conn).SyscallConn()
		raw.Control(func(fd uintptr) {
			for option, usual := range map[int]int{unix.TCP_THIN_LINEAR_TIMEOUTS: 0, unix.TCP_RTO_MAX_MS: mostWaitMs} {
				if value, unknown := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, option); unknown == nil && value == usual {
					t.Errorf("end %d has option %d at %d", end, option, value)
				}
			}
		})
	}
}

func TestAConnectionThatSpeaksIsTakenBeforeASilentOne(t *testing.T) {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // as a node's
	l, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	awaitRequests(l)
	began := time.Now()
	var last net.Conn
	for range 2 {
		if last, err = net.Dial("tcp", l.Addr().String()); err != nil {
			t.Fatal(err)
		}
		defer last.Close()
	}
	last.Write([]byte("GET"))
	first, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	if first.Close(); first.RemoteAddr().String() != last.LocalAddr().String() && time.Since(began) < time.Second/2 {
		t.Error("the silent one was taken at once")
	}
}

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

// The other end is a plain socket, as that of an older node or a proxy is.
func TestEitherEndKeepsTheOthersSegmentsShort(t *testing.T) {
	listen := func() net.Listener {
		var config net.ListenConfig
		config.SetMultipathTCP(false) // as a node's
		l, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		return l
	}
	plain, served := listen(), noticed{listen().(*net.TCPListener), make(chan struct{}, 1)}
	dialled, err := new(places).dial(t.Context(), "tcp", plain.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	go NewBind(t.Context(), nil).Serve(served)
	<-served.accepting
	for end, open := range []func() (net.Conn, error){plain.Accept, func() (net.Conn, error) { return net.Dial("tcp", served.Addr().String()) }} {
		conn, err := open()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		control(conn.(syscall.Conn), func(fd int) {
			if size, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG); err != nil || 40+20+size > 1280 {
				t.Errorf("end %d sends segments of %d bytes: %v", end, size, err)
			}
		})
	}
}

type noticed struct {
	*net.TCPListener
	accepting chan struct{}
}

func (n noticed) Accept() (net.Conn, error) {
	select {
	case n.accepting <- struct{}{}:
	default:
	}
	return n.TCPListener.Accept()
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

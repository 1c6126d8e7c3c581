package websocket

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	ws "github.com/coder/websocket"

	"harborline.example/voltmesh/internal/mesh/link"
)

// listening starts a bind that answers packets which begin with "friend", as a link answers only those with a friend's key.
func listening(t *testing.T) (address string) {
	var b *Bind
	b = NewBind(t.Context(), func(from link.Endpoint, packet []byte) {
		if bytes.HasPrefix(packet, []byte("friend")) {
			b.Send(from, packet)
		}
	})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go b.Serve(l)
	return l.Addr().String()
}

type caller struct {
	*Bind
	got chan string
}

func calling(t *testing.T, proxy *url.URL) caller {
	got := make(chan string, mostQueued)
	b := NewBind(t.Context(), func(_ link.Endpoint, packet []byte) { got <- string(packet) })
	b.proxy = http.ProxyURL(proxy)
	return caller{b, got}
}

func (c caller) echo(t *testing.T, to URL, packet string) {
	t.Helper()
	c.Send(to, []byte(packet))
	select {
	case got := <-c.got:
		if got != packet {
			t.Fatalf("%q came back as %q", packet, got)
		}
	case <-time.After(time.Minute):
		t.Fatalf("no answer (%v)", c.Failure(to))
	}
}

func (c caller) failure(to URL) string {
	for c.Send(to, nil); c.Failure(to) == nil; {
		time.Sleep(time.Millisecond)
	}
	return c.Failure(to).Error()
}

func TestPlainWebSocketTakesATunnelThroughAProxy(t *testing.T) {
	address := listening(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Host != address || r.Header.Get("Proxy-Authorization") != "Basic YW5hOnNlY3JldA==" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		far, _ := net.Dial("tcp", address)
		near, _, _ := http.NewResponseController(w).Hijack()
		defer far.Close()
		defer near.Close()
		io.WriteString(near, "HTTP/1.0 200 Connection established\r\n\r\n")
		go io.Copy(near, far)
		io.Copy(far, near)
	}))
	defer server.Close()
	proxy, to := url.URL{Scheme: "http", Host: server.Listener.Addr().String()}, URL("ws://"+address)
	if why := calling(t, new(proxy)).failure(to); !strings.Contains(why, "the proxy: 407") {
		t.Error(why)
	}
	proxy.User = url.UserPassword("ana", "secret")
	calling(t, &proxy).echo(t, to, "friend"+strings.Repeat(".", link.MaxPacket-6))
}

func TestNoRedirectIsFollowedAndNoUnknownCertificateTrusted(t *testing.T) {
	redirect := http.RedirectHandler("http://"+listening(t), http.StatusFound)
	for want, server := range map[string]*httptest.Server{"302": httptest.NewServer(redirect), "certificate": httptest.NewTLSServer(redirect)} {
		if why := calling(t, nil).failure(URL(strings.Replace(server.URL, "http", "ws", 1))); !strings.Contains(why, want) {
			t.Error(why)
		}
		server.Close()
	}
}

func TestStrangersAreFewAndShortAndKeepNoFriendOut(t *testing.T) {
	t.Parallel()
	address, early := listening(t), calling(t, nil)
	to := URL("ws://" + address)
	early.echo(t, to, "friend 1")
	began := early.dialled[to].beganAt
	var idle []net.Conn
	opened := time.Now()
	for range 3 * mostStrangers {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		idle = append(idle, conn)
	}
	calling(t, nil).echo(t, to, "friend 2")
	for i, conn := range idle {
		conn.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := conn.Read(make([]byte, 1)); err != io.EOF || i < 2*mostStrangers && time.Since(opened) >= strangerLife {
			t.Fatalf("stranger %d got %v after %s", i, err, time.Since(opened))
		}
	}
	if early.echo(t, to, "friend 3"); early.dialled[to].beganAt != began {
		t.Error("a friend's connection was closed")
	}
}

func TestAStrangerWhoSendsTooMuchIsCutOff(t *testing.T) {
	address := listening(t)
	for count, size := range map[int]int{1: link.MaxPacket + 2, strangerPackets: 1} {
		conn, err := calling(t, nil).connect(URL("ws://" + address))
		if err != nil {
			t.Fatal(err)
		}
		for range count {
			conn.Write(t.Context(), ws.MessageBinary, make([]byte, size))
		}
		conn.Write(t.Context(), ws.MessageBinary, []byte("friend"))
		if _, _, err := conn.Read(t.Context()); err == nil {
			t.Errorf("it was heard after %d packets of %d bytes", count, size)
		}
		conn.CloseNow()
	}
}

package websocket

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"testing"
	"time"

	ws "github.com/coder/websocket"

	"harborline.example/voltmesh/internal/mesh/link"
)

const dial, sealed = "\x31friend", "\x33friend"

// listening starts a bind that answers packets with "friend" in them, as a link answers only those with a friend's key.
func listening(t *testing.T) (address string) { return listeningBy(t, (*Bind).Serve) }

func listeningBy(t *testing.T, serve func(*Bind, net.Listener) error) (address string) {
	var b *Bind
	b = NewBind(t.Context(), func(from link.Endpoint, packet []byte) {
		if bytes.Contains(packet, []byte("friend")) {
			b.Send(from, packet)
		}
	})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go serve(b, l)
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
	calling(t, &proxy).echo(t, to, sealed+strings.Repeat(".", link.MaxPacket-len(sealed)))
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
	address, early := listeningBy(t, (*Bind).serve), calling(t, nil) // so it sees silent connections at once, and in order
	to := URL("ws://" + address)
	early.echo(t, to, sealed+"1")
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
	calling(t, nil).echo(t, to, sealed+"2")
	for i, conn := range idle {
		conn.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := conn.Read(make([]byte, 1)); err != io.EOF || i < 2*mostStrangers && time.Since(opened) >= strangerLife {
			t.Fatalf("stranger %d got %v after %s", i, err, time.Since(opened))
		}
	}
	if early.echo(t, to, sealed+"3"); early.dialled[to].beganAt != began {
		t.Error("a friend's connection was closed")
	}
}

func TestAStrangerWhoSendsNothingIsCutOff(t *testing.T) {
	t.Parallel()
	conn, err := net.Dial("tcp", listening(t))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := conn.Read(make([]byte, 1)); err != io.EOF {
		t.Error(err)
	}
}

func TestAStrangerWhoSendsTooMuchIsCutOff(t *testing.T) {
	address := listening(t)
	for count, size := range map[int]int{1: link.MaxPacket + 2, strangerPackets: 1} {
		conn, err := calling(t, nil).connect(t.Context(), URL("ws://"+address), nil)
		if err != nil {
			t.Fatal(err)
		}
		for range count {
			conn.Write(t.Context(), ws.MessageBinary, make([]byte, size))
		}
		conn.Write(t.Context(), ws.MessageBinary, []byte(sealed))
		if _, _, err := conn.Read(t.Context()); err == nil {
			t.Errorf("it was heard after %d packets of %d bytes", count, size)
		}
		conn.CloseNow()
	}
}

func TestADialIsAnsweredAtOnceAndKeepsNoConnectionOpen(t *testing.T) {
	t.Parallel()
	conn, err := calling(t, nil).connect(t.Context(), URL("ws://"+listening(t)), []byte(dial))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), longestSilence-time.Second)
	defer cancel()
	conn.Write(ctx, ws.MessageBinary, []byte(dial))
	if _, got, err := conn.Read(ctx); string(got) != dial {
		t.Fatalf("got %q, %v", got, err)
	}
	if _, got, err := conn.Read(ctx); err == nil || ctx.Err() != nil {
		t.Errorf("then it got %q, %v", got, err)
	}
}

func TestAFloodDisplacesOnlyItsOwnConnections(t *testing.T) {
	from := func(address, forwarded string, step step) *incoming {
		client, _ := netip.ParseAddr(forwarded)
		return &incoming{place: place{[6]netip.Prefix(append(networksOf(netip.MustParseAddr(address)), networksOf(client)...)), step}}
	}
	for what, stranger := range map[string]func(i int) *incoming{
		"one address":     func(int) *incoming { return from("192.0.2.2", "", connected) },
		"a network":       func(i int) *incoming { return from(fmt.Sprintf("2001:db8:%d::1", i), "", upgraded) },
		"forged headers":  func(i int) *incoming { return from("192.0.2.2", fmt.Sprintf("%d.0.0.1", i), upgraded) },
		"the same proxy":  func(int) *incoming { return from("127.0.0.1", "192.0.2.2", upgraded) },
		"the same router": func(int) *incoming { return from("192.0.2.1", "", connected) },
	} {
		all := []*incoming{from("192.0.2.1", "", answered), from("127.0.0.1", "192.0.2.1", upgraded)}
		for i := range mostStrangers {
			all = append(all, stranger(i))
		}
		if greediest(all) != all[2] {
			t.Errorf("%s does not lose its oldest", what)
		}
	}
}

package websocket

import (
	"bytes"
	"context"
	"encoding/base64"
	"io"
	"log"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	ws "github.com/coder/websocket"

	"harborline.example/voltmesh/internal/host/inet"
	"harborline.example/voltmesh/internal/mesh/link"
)

// A connection is a friend's from the first sealed packet or echo that is sent to it, for as long as any are. Others are few and short.
const (
	// With one more than mostStrangers the greediest is closed, so that it keeps no friend out.
	mostStrangers   = link.MaxLinks
	strangerLife    = 5 * time.Second
	strangerPackets = 64 // a friend that has not heard of this node's restart sends some that are not answered
	friendLife      = 2 * longestSilence
)

// An incoming is a connection that was accepted, and the endpoint of whoever made it.
type incoming struct {
	conn  net.Conn
	queue chan []byte
	life  *time.Timer
	place // this needs the bind's mutex
}

func (in *incoming) String() string         { return "websocket:" + in.conn.RemoteAddr().String() }
func (*incoming) Transport() link.Transport { return transport }

type incomingKey struct{}

// Serve takes connections at any path, until the listener is closed. A reverse proxy may add TLS.
func (b *Bind) Serve(listener net.Listener) error {
	inet.LimitSegments(listener)
	awaitRequests(listener)
	return b.serve(listener)
}

func (b *Bind) serve(listener net.Listener) error {
	server := &http.Server{Handler: http.HandlerFunc(b.accept), ConnContext: b.admit, MaxHeaderBytes: longestHeader, ErrorLog: log.New(io.Discard, "", 0)}
	server.SetKeepAlivesEnabled(false)
	return server.Serve(persistentListener{listener})
}

func (b *Bind) admit(ctx context.Context, conn net.Conn) context.Context {
	in := &incoming{conn: conn, queue: make(chan []byte, mostQueued)}
	from, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	copy(in.networks[:], networksOf(from.Addr()))
	b.mu.Lock()
	defer b.mu.Unlock()
	in.life = time.AfterFunc(strangerLife, func() {
		conn.Close()
		b.mu.Lock()
		defer b.mu.Unlock()
		b.unlist(in)
	})
	if b.strangers = append(b.strangers, in); len(b.strangers) > mostStrangers {
		out := greediest(b.strangers)
		out.life.Reset(0)
		b.unlist(out)
	}
	return context.WithValue(ctx, incomingKey{}, in)
}

// unlist needs the mutex.
func (b *Bind) unlist(in *incoming) {
	b.strangers = slices.DeleteFunc(b.strangers, func(other *incoming) bool { return other == in })
}

func (b *Bind) accept(w http.ResponseWriter, r *http.Request) {
	conn, err := ws.Accept(w, r, nil)
	if err != nil {
		return // it has answered
	}
	in, packets := r.Context().Value(incomingKey{}).(*incoming), 0
	hops := strings.Join(r.Header.Values("X-Forwarded-For"), ",")
	client, _ := netip.ParseAddr(strings.TrimSpace(hops[strings.LastIndex(hops, ",")+1:]))
	b.mu.Lock()
	in.step = upgraded
	copy(in.networks[len(in.networks)/2:], networksOf(client))
	b.mu.Unlock()
	dial, proof, _ := strings.Cut(strings.Join(r.Header.Values(dialHeader), ","), ",")
	var early [2][]byte
	for i, text := range []string{proof, dial} { // a new dial would void the proof
		if early[i], _ = base64.StdEncoding.DecodeString(strings.TrimSpace(text)); len(early[i]) > 0 && len(early[i]) <= link.MaxPacket {
			b.receive(in, bytes.Clone(early[i]))
		}
	}
	b.carry(conn, 0, in.queue, func(packet []byte) bool {
		b.mu.Lock()
		if in.step != proven {
			packets++
		}
		b.mu.Unlock()
		if packets <= strangerPackets && !bytes.Equal(packet, early[0]) && !bytes.Equal(packet, early[1]) {
			b.receive(in, packet)
		}
		return packets <= strangerPackets
	})
}

// answer returns a connection's queue for a packet.
func (b *Bind) answer(in *incoming, packet []byte) chan<- []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	if in.step = max(in.step, answered); in.step != proven && (link.IsSealed(packet) || link.IsEcho(packet)) {
		in.step = proven
		b.unlist(in)
	}
	if in.step == proven {
		in.life.Reset(friendLife)
	}
	return in.queue
}

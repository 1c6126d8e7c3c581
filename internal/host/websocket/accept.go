package websocket

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"time"

	ws "github.com/coder/websocket"

	"harborline.example/voltmesh/internal/mesh/link"
)

// A link answers no stranger. So a connection is a friend's for as long as packets are sent to it, and others are few and short.
const (
	// With one more than mostStrangers the oldest is closed, so that those who only sit there keep no friend out.
	mostStrangers   = link.MaxLinks
	strangerLife    = 5 * time.Second
	strangerPackets = 64 // a friend that has not heard of this node's restart sends some that are not answered
	friendLife      = 2 * longestSilence
)

// An incoming is a connection that was accepted, and the endpoint of whoever made it.
type incoming struct {
	conn     net.Conn
	queue    chan []byte
	life     *time.Timer
	answered bool // this needs the bind's mutex
}

func (in *incoming) String() string         { return "websocket:" + in.conn.RemoteAddr().String() }
func (*incoming) Transport() link.Transport { return transport }

type incomingKey struct{}

// Serve takes connections at any path, until the listener is closed. A reverse proxy may add TLS.
func (b *Bind) Serve(listener net.Listener) error {
	server := &http.Server{Handler: http.HandlerFunc(b.accept), ConnContext: b.admit, MaxHeaderBytes: longestHeader, ErrorLog: log.New(io.Discard, "", 0)}
	server.SetKeepAlivesEnabled(false)
	return server.Serve(listener)
}

func (b *Bind) admit(ctx context.Context, conn net.Conn) context.Context {
	in := &incoming{conn: conn, queue: make(chan []byte, mostQueued), life: time.AfterFunc(strangerLife, func() { conn.Close() })}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.strangers) == mostStrangers {
		b.strangers[0].life.Reset(0)
		b.strangers = slices.Delete(b.strangers, 0, 1)
	}
	b.strangers = append(b.strangers, in)
	return context.WithValue(ctx, incomingKey{}, in)
}

func (b *Bind) accept(w http.ResponseWriter, r *http.Request) {
	conn, err := ws.Accept(w, r, nil)
	if err != nil {
		return // it has answered
	}
	in, packets := r.Context().Value(incomingKey{}).(*incoming), 0
	b.carry(conn, in, in.queue, func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		if !in.answered {
			packets++
		}
		return packets <= strangerPackets
	})
}

// answer returns a connection's queue.
func (b *Bind) answer(in *incoming) chan<- []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !in.answered {
		in.answered, b.strangers = true, slices.DeleteFunc(b.strangers, func(other *incoming) bool { return other == in })
	}
	in.life.Reset(friendLife)
	return in.queue
}

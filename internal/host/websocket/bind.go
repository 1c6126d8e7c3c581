// Package websocket carries the packets of a node's links over WebSocket, for uplinks that block UDP. Each packet is one
// binary message. A connection proves nothing and keeps nothing: the link's own session runs on top, and outlives it.
package websocket

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	ws "github.com/coder/websocket"

	"harborline.example/voltmesh/internal/mesh/link"
)

const (
	// overhead is that of IPv4, TCP with timestamps, and a masked frame.
	overhead = 20 + 32 + 8
	// A connection is given up after this silence, which outlasts any link's heartbeat. TCP would wait for minutes.
	longestSilence = 15 * time.Second
	// mostQueued packets wait for one connection, which is over a link's largest window. Others are dropped.
	mostQueued = 256
	// dialHeader of the request has a copy of a dial, and then of a proof, which saves a round trip of the few seconds that a stranger gets.
	dialHeader = "Voltmesh-Dial"
)

var transport = link.Transport{MTU: link.MaxPacket, Overhead: overhead, Lossless: true}

// A Bind is all of a node's connections. It is safe for concurrent use.
type Bind struct {
	ctx     context.Context
	receive func(from link.Endpoint, packet []byte)
	proxy   func(*http.Request) (*url.URL, error)
	places  places

	mu        sync.Mutex
	dialled   map[URL]*outgoing
	strangers []*incoming // oldest first
}

// NewBind makes one that lasts until ctx ends. It calls receive on each connection's own goroutine.
func NewBind(ctx context.Context, receive func(from link.Endpoint, packet []byte)) *Bind {
	return &Bind{ctx: ctx, receive: receive, proxy: http.ProxyFromEnvironment, dialled: map[URL]*outgoing{}}
}

// Send never waits. It reports false if the endpoint is of another transport.
func (b *Bind) Send(to link.Endpoint, packet []byte) (ours bool) {
	var queue chan<- []byte
	switch to := to.(type) {
	case URL:
		queue = b.dial(to, packet)
	case *incoming:
		queue = b.answer(to, packet)
	default:
		return false
	}
	select {
	case queue <- bytes.Clone(packet):
	default:
	}
	return true
}

// patience is longer than usual only if a heartbeat and its answer need that.
func patience(roundTrip time.Duration) time.Duration {
	return max(longestSilence, longestSilence/2+roundTrip)
}

// carry moves packets both ways until the connection fails, or take reports false for one that has come. It is told
// a time that a round trip fits in, or 0 if the first packet will show that.
func (b *Bind) carry(conn *ws.Conn, roundTrip time.Duration, queue <-chan []byte, take func(packet []byte) bool) {
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	defer conn.CloseNow()
	silence := time.AfterFunc(patience(cmp.Or(roundTrip, dialTimeout/2)), cancel)
	defer silence.Stop()
	go func() {
		defer cancel()
		for {
			select {
			case <-ctx.Done():
				return
			case packet := <-queue:
				if conn.Write(ctx, ws.MessageBinary, packet) != nil {
					return
				}
			}
		}
	}()
	conn.SetReadLimit(link.MaxPacket)
	for began := time.Now(); ; {
		_, packet, err := conn.Read(ctx)
		roundTrip = cmp.Or(roundTrip, time.Since(began))
		if silence.Reset(patience(roundTrip)); err != nil || !take(packet) {
			return
		}
	}
}

//go:build linux

package udprelay

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"

	ws "github.com/coder/websocket"

	"harborline.example/voltmesh/internal/lab/radio"
)

// A front is the reverse proxy for the links that are on WebSocket. It holds its port for the nodes too.
type front struct {
	address netip.AddrPort
	close   func()
}

// WebSocketURL is where the A of a link on WebSocket must dial its B.
func (r *Relay) WebSocketURL(link int) string {
	return fmt.Sprintf("ws://%s/%d", r.front.address, link)
}

// ListenWS is where the B of such a link must listen.
func (r *Relay) ListenWS(node int) netip.AddrPort {
	return netip.AddrPortFrom(r.Listen(node).Addr(), r.front.address.Port())
}

// openFront takes the links away from the shards, so UDP between their ends counts as strays.
func (r *Relay) openFront(links []int) error {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	paths := http.NewServeMux()
	for _, link := range links {
		for _, d := range r.directions[link] {
			delete(d.shard.directions, [2]int{d.from, d.to})
			d.channel.Narrow = radio.MTU + streamHeaders // a packet is always one segment
		}
		paths.HandleFunc(fmt.Sprint("/", link), func(w http.ResponseWriter, request *http.Request) { r.join(ctx, link, w, request) })
	}
	server := &http.Server{Handler: paths}
	r.front = &front{netip.MustParseAddrPort(listener.Addr().String()), func() { cancel(); server.Close() }}
	r.running.Go(func() { _ = server.Serve(listener) })
	return nil
}

// join carries one connection. Opening it takes TCP's round trip and then HTTP's.
func (r *Relay) join(ctx context.Context, link int, w http.ResponseWriter, request *http.Request) {
	out, back, opening := r.directions[link][0], r.directions[link][1], request.Context()
	if !out.cross(opening, synTimeout) || !back.cross(opening, synTimeout) ||
		!out.cross(opening, out.firstTimeout()) || !back.cross(opening, back.firstTimeout()) {
		return
	}
	b, _, err := ws.Dial(opening, "ws://"+r.ListenWS(out.to).String(), nil)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer b.CloseNow()
	a, err := ws.Accept(w, request, nil)
	if err != nil {
		return // it has answered
	}
	defer a.CloseNow()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { defer cancel(); back.pipe(ctx, b, a) }()
	out.pipe(ctx, a, b)
}

// pipe returns once word that from has closed has crossed the link.
func (d *direction) pipe(ctx context.Context, from, to *ws.Conn) {
	packets := make(chan []byte)
	go func() {
		defer close(packets)
		for {
			_, packet, err := from.Read(ctx)
			if err != nil {
				return
			}
			select {
			case packets <- packet:
			case <-ctx.Done():
				return
			}
		}
	}()
	// If a write fails, the other direction finds that connection closed.
	(&stream{way: d}).run(ctx, packets, func(packet []byte) { _ = to.Write(ctx, ws.MessageBinary, packet) })
}

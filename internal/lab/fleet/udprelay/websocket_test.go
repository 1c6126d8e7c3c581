//go:build linux

package udprelay

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	ws "github.com/coder/websocket"

	"harborline.example/voltmesh/internal/lab/radio"
)

func TestAWebSocketHasItsLinksConditionsAndLosesNothing(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []radio.Conditions{
		{Delay: 50 * time.Millisecond, KbitPerS: 1e6},
		{Delay: time.Millisecond, KbitPerS: 1000},
		{Delay: time.Millisecond, KbitPerS: 1e6, Loss: 0.2},
	} {
		r := start(t, Config{Nodes: 2, Links: []Link{{0, 1, c}}, WebSockets: []int{0}})
		listener, err := net.Listen("tcp", r.ListenWS(1).String())
		must(err)
		defer listener.Close()
		accepted := make(chan *ws.Conn, 1)
		go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			conn, _ := ws.Accept(w, request, nil)
			accepted <- conn
		}))
		began := time.Now()
		tookAtLeast := func(what string, least time.Duration) {
			if took := time.Since(began); took < least {
				t.Errorf("%+v: %s took %v, want at least %v", c, what, took, least)
			}
			began = time.Now()
		}
		pass := func(from, to *ws.Conn, packets byte) {
			for i := range packets {
				must(from.Write(ctx, ws.MessageBinary, bytes.Repeat([]byte{i}, radio.MTU-radio.Headers)))
			}
			for i := range packets {
				if _, got, err := to.Read(ctx); err != nil || got[0] != i {
					t.Fatalf("%+v: packet %d is %.1x (%v)", c, i, got, err)
				}
			}
		}
		a, _, err := ws.Dial(ctx, r.WebSocketURL(0), nil)
		must(err)
		defer a.CloseNow()
		b := <-accepted
		tookAtLeast("opening", 4*c.Delay)
		pass(a, b, 30)
		pass(b, a, 30)
		tookAtLeast("a burst each way", 2*(c.Delay+30*c.Airtime(radio.MTU)))
		if lost := r.Counters()[0][0].Lost; (lost > 0) != (c.Loss > 0) {
			t.Errorf("%+v: %d segments were lost", c, lost)
		}
		const cut = 300 * time.Millisecond
		r.SetCut(0, true)
		time.AfterFunc(cut, func() { r.SetCut(0, false) })
		pass(a, b, 3)
		tookAtLeast("crossing a cut", cut)
		b.CloseNow()
		if _, _, err := a.Read(ctx); err == nil || ctx.Err() != nil {
			t.Errorf("%+v: a's connection outlives b's (%v)", c, err)
		}
	}
}

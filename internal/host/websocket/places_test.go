package websocket

import (
	"context"
	"io"
	"net"
	"testing"
)

func TestANameThatNoLongerResolvesKeepsItsLastAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	p := places{resolver: &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, io.EOF }}}
	for _, address := range []string{listener.Addr().String(), "clinic.test:80"} {
		conn, err := p.dial(t.Context(), "tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
		reached, _ := p.last.Load(address)
		p.last.Store("clinic.test:80", reached)
	}
}

package websocket

import (
	"context"
	"net"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/host/inet"
)

// lookUpPatience is how long a name that has worked before waits for a name server.
const lookUpPatience = 3 * time.Second

// places remember where each host was last reached: in a storm, name servers go before links do.
type places struct {
	resolver *net.Resolver // or nil for the usual one
	last     sync.Map      // by host and port
}

func (p *places) dial(ctx context.Context, _, address string) (net.Conn, error) {
	if last, known := p.last.Load(address); known && !p.resolves(ctx, address) {
		// If this fails, a name server that is only slow may have a new address.
		if conn, err := inet.Dial(ctx, net.Dialer{Timeout: tryGap / 2}, last.(string)); err == nil {
			return persist(conn), nil
		}
	}
	conn, err := inet.Dial(ctx, net.Dialer{Resolver: p.resolver}, address)
	if err != nil {
		return nil, err
	}
	p.last.Store(address, conn.RemoteAddr().String())
	return persist(conn), nil
}

func (p *places) resolves(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, lookUpPatience)
	defer cancel()
	host, _, _ := net.SplitHostPort(address)
	_, err := inet.LookUp(ctx, p.resolver, host)
	return err == nil
}

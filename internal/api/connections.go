package api

import (
	"context"
	"fmt"
	"log"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

func newHTTPServer(ctx context.Context, handler http.Handler, errors *log.Logger) *http.Server {
	var open atomic.Int32
	return &http.Server{
		Handler:           handler,
		ErrorLog:          errors,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		MaxHeaderBytes:    maxHeader,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       transferTimeout, // net/http lifts it once the body is read, so it does not end a long poll
		IdleTimeout:       idleTimeout,
		ConnState: func(conn net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				if open.Add(1) > MaxConnections {
					turnAway(conn)
				}
			case http.StateClosed, http.StateHijacked:
				open.Add(-1)
			}
		},
	}
}

// turnAway answers before the request is read, so that a connection past the limit holds no memory.
func turnAway(conn net.Conn) {
	body := fmt.Sprintf(`{"code":"too_many_connections","error":"the API already has %d connections open"}`, MaxConnections)
	conn.SetWriteDeadline(time.Now().Add(time.Second))
	fmt.Fprintf(conn, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nContent-Length: %d\r\n"+
		"Retry-After: 1\r\nConnection: close\r\n\r\n%s", len(body), body)
	conn.Close()
}

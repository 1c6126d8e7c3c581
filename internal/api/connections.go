package api

import (
	"bytes"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"harborline.example/voltmesh/internal/access"
)

// maxUnfinished is the most bytes of unfinished headers, over all connections. A parsed header can take 20 times
// its size, and anyone may send one.
const maxUnfinished = 256 << 10

// freeHandshake bytes of a TLS handshake are not counted among those. A browser sends about half as many.
const freeHandshake = 4 << 10

// requestGrace is ample for a client that has connected to send its request.
const requestGrace = time.Second

// acceptPause keeps an accept that goes on failing from spinning the node.
const acceptPause = 50 * time.Millisecond

// maxTurningAway connections past the limit are answered at once. Further ones wait in the kernel's queue.
const maxTurningAway = 16

// sureCalls of one limited token never give way to others.
const sureCalls = 8

// A Server serves the API and the page.
type Server struct {
	*http.Server
	connections connections
	tls         *tls.Config // nil for none
	alsoPlain   bool        // HTTP without that is served too
	wifiHandler http.Handler
	memory      *memory
	streams     *streams
}

type connKey struct{}

func newServer(ctx context.Context, handler http.Handler, errorLog *log.Logger) *Server {
	return &Server{connections: connections{calls: map[*access.Grant][]*conn{}}, Server: &http.Server{
		Handler:     handler,
		ErrorLog:    errorLog,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, c)
		},
		MaxHeaderBytes:    maxHeader,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       transferTimeout, // net/http lifts it once the body is read, so it does not end a long poll
		IdleTimeout:       idleTimeout,
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				connOf(c).rest()
			}
		},
	}}
}

func connOf(c net.Conn) *conn {
	if secured, ok := c.(*tls.Conn); ok {
		c = secured.NetConn()
	} else if either, ok := c.(*eitherConn); ok {
		c = either.Conn
	}
	return c.(*conn)
}

// Serve serves the connections of a TCP listener until the server is closed.
func (s *Server) Serve(tcp net.Listener) error {
	return s.Server.Serve(listener{tcp, &s.connections, make(chan struct{}, maxTurningAway), s.tls, s.alsoPlain})
}

// connections bounds what is open. Only a connection that is in a call with the token is sure of its place. The
// others give way, the one that has been resting longest first. With none of those, so does a limited token's oldest call, if
// it has the most, and more than a browser makes.
type connections struct {
	halved bool // there may be only half as many as the API has

	mu         sync.Mutex
	open       int
	resting    list.List                 // of *conn
	calls      map[*access.Grant][]*conn // of limited tokens, oldest first
	unfinished int
}

type conn struct {
	*net.TCPConn
	all *connections

	// The reader's own:
	begun bool   // the first header has been gathered
	first []byte // what is left of it

	// Guarded by all.mu:
	place      *list.Element // in resting, or nil during a call
	grant      *access.Grant // during a limited token's call
	since      time.Time     // when it began to rest
	closed     bool
	read       int // bytes since it began to rest, less those that are free
	unfinished int // the part of those that is counted in all.unfinished
}

type listener struct {
	net.Listener
	all       *connections
	turning   chan struct{} // a place for each connection that is being turned away
	tls       *tls.Config
	alsoPlain bool
}

func (l listener) secure(c net.Conn) net.Conn {
	if l.tls == nil {
		return c
	} else if l.alsoPlain {
		return &eitherConn{Conn: c, config: l.tls}
	}
	return secured(c, l.tls)
}

func (l listener) Accept() (net.Conn, error) {
	for {
		tcp, err := l.Listener.Accept()
		if (errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)) && l.all.evict() {
			continue
		}
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		if err != nil { // net/http would stop serving, though no other error is known to last
			time.Sleep(acceptPause)
			continue
		}
		c := &conn{TCPConn: tcp.(*net.TCPConn), all: l.all}
		most := mostConnections()
		if l.all.halved {
			most /= 2
		}
		if l.all.admit(c, most) {
			return l.secure(c), nil
		}
		l.turning <- struct{}{}
		go func() { turnAway(l.secure(tcp), most); <-l.turning }()
	}
}

// mostConnections leaves the rest of the node half of the files that the process may open.
func mostConnections() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return MaxConnections
	}
	return int(min(uint64(limit.Cur)/2, MaxConnections))
}

// evict closes the connection that has rested longest. It spares a new one, as Linux says that there is no descriptor
// even when nobody else is waiting for one.
func (all *connections) evict() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	oldest := all.resting.Front()
	idle := oldest != nil && time.Since(oldest.Value.(*conn).since) > requestGrace
	if idle {
		oldest.Value.(*conn).drop()
	}
	return idle
}

func (all *connections) admit(c *conn, most int) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	for all.open >= most {
		if all.resting.Len() > 0 {
			all.resting.Front().Value.(*conn).drop()
		} else if calls := all.ofGreediest(); len(calls) > sureCalls {
			calls[0].drop()
		} else {
			return false
		}
	}
	all.open++
	c.place, c.since = all.resting.PushBack(c), time.Now()
	return true
}

func (all *connections) ofGreediest() (most []*conn) {
	for _, calls := range all.calls {
		if len(calls) > len(most) {
			most = calls
		}
	}
	return most
}

// Read gives nothing of the first header until that is whole or too long. A connection that has given way keeps what it
// has parsed until its goroutine is run, and on a busy machine hundreds wait for that.
func (c *conn) Read(p []byte) (int, error) {
	for !c.begun {
		n, err := c.readCounted(p)
		if err != nil {
			c.first = nil
			return 0, err
		}
		c.first = append(c.first, p[:n]...)
		end := c.first[max(0, len(c.first)-n-2):]
		c.begun = bytes.Contains(end, []byte("\n\r\n")) || bytes.Contains(end, []byte("\n\n")) || len(c.first) > maxHeader
	}
	if c.first == nil {
		return c.readCounted(p)
	}
	n := copy(p, c.first)
	if c.first = c.first[n:]; len(c.first) == 0 {
		c.first = nil
	}
	return n, nil
}

// readCounted counts a header only once more of it is wanted, so one that comes in one piece never makes another give way.
func (c *conn) readCounted(p []byte) (int, error) {
	all := c.all
	all.mu.Lock()
	if c.place != nil && c.read > 0 {
		all.unfinished += c.read - c.unfinished
		c.unfinished = c.read
	}
	for place := all.resting.Front(); all.unfinished > maxUnfinished; {
		other := place.Value.(*conn)
		place = place.Next()
		if other.unfinished > 0 {
			other.drop()
		}
	}
	all.mu.Unlock()

	n, err := c.TCPConn.Read(p)
	all.mu.Lock()
	c.read += n
	all.mu.Unlock()
	return n, err
}

// beginCall makes a request's connection sure of its place. It reports false if that has already given way.
func beginCall(r *http.Request, grant *access.Grant) bool {
	outer, ok := r.Context().Value(connKey{}).(net.Conn)
	if !ok {
		return true
	}
	c := connOf(outer)
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	if c.leave(); !c.closed && grant != owner {
		c.grant, c.all.calls[grant] = grant, append(c.all.calls[grant], c)
	}
	return !c.closed
}

func (c *conn) rest() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.leave()
	if !c.closed {
		c.place, c.since, c.read = c.all.resting.PushBack(c), time.Now(), 0
	}
}

func (c *conn) Close() error {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	return c.drop()
}

// leave and drop need all.mu.

func (c *conn) leave() {
	if calls := c.all.calls; c.grant != nil {
		if calls[c.grant] = slices.DeleteFunc(calls[c.grant], func(other *conn) bool { return other == c }); len(calls[c.grant]) == 0 {
			delete(calls, c.grant)
		}
		c.grant = nil
	}
	if c.place != nil {
		c.all.resting.Remove(c.place)
		c.all.unfinished -= c.unfinished
		c.place, c.unfinished = nil, 0
	}
}

func (c *conn) drop() error {
	if c.closed {
		return nil
	}
	c.leave()
	c.closed = true
	c.all.open--
	return c.TCPConn.Close()
}

// turnAway refuses a call unread. It answers only once the request has begun, and then lets the client finish and close.
// Otherwise the client would see a broken connection, which leaves its result open.
func turnAway(conn net.Conn, most int) {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(requestGrace))
	io.CopyN(io.Discard, conn, 1)
	conn.SetDeadline(time.Now().Add(requestGrace))
	body := fmt.Sprintf(`{"code":"too_many_connections","error":"the API is already serving %d calls"}`, most)
	fmt.Fprintf(conn, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nContent-Length: %d\r\n"+
		"Retry-After: 1\r\nConnection: close\r\n\r\n%s", len(body), body)
	io.Copy(io.Discard, conn)
}

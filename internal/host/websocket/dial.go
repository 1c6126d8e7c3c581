package websocket

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	ws "github.com/coder/websocket"

	"harborline.example/voltmesh/internal/mesh/link"
)

const (
	// tryGap leaves time for a second try within the 30 s in which mail must resume.
	tryGap = 15 * time.Second
	// Earlier tries go on meanwhile, up to this long, since each takes several round trips.
	dialTimeout = 6 * tryGap
	// redialGap is the least time between two connections to one URL.
	redialGap = time.Second
	// failureMemory outlasts the gap between a link's dials.
	failureMemory = time.Minute
	longestHeader = 8 << 10
)

// A URL, of the scheme ws or wss, is an endpoint. A packet for it opens a connection if there is none.
type URL string

func (u URL) String() string { return string(u) }

// Transport implements link.Endpoint.
func (URL) Transport() link.Transport { return transport }

// An outgoing is the latest connection to a URL. It needs the bind's mutex.
type outgoing struct {
	queue       chan []byte // nil once it has ended
	dial, proof []byte      // the latest that no request has had
	beganAt     time.Time
	failure     error // why it could not be made, or the one before while it is being made
}

// dial returns the queue of a URL's connection for a packet, or nil.
func (b *Bind) dial(to URL, packet []byte) chan<- []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	o := b.dialled[to]
	if o == nil {
		for other, o := range b.dialled {
			if o.queue == nil && time.Since(o.beganAt) > failureMemory {
				delete(b.dialled, other)
			}
		}
		o = new(outgoing)
		b.dialled[to] = o
	}
	if link.IsDial(packet) {
		o.dial = bytes.Clone(packet)
	} else if link.IsSealed(packet) || link.IsAnswer(packet) { // a far friend's first connection ends before its proof arrives
		o.proof = bytes.Clone(packet)
	}
	if o.queue == nil && time.Since(o.beganAt) >= redialGap {
		o.queue, o.beganAt = make(chan []byte, mostQueued), time.Now()
		go b.keep(to, o, o.queue)
	}
	return o.queue
}

func (b *Bind) keep(to URL, o *outgoing, queue <-chan []byte) {
	first := b.tryUntilOneEnds(to, o)
	b.mu.Lock()
	o.failure = first.err
	b.mu.Unlock()
	if first.err == nil {
		b.carry(first.conn, first.took, queue, func(packet []byte) bool { b.receive(to, packet); return true })
	}
	b.mu.Lock()
	o.queue = nil
	b.mu.Unlock()
}

// A try is how one attempt to connect has ended.
type try struct {
	conn *ws.Conn
	took time.Duration
	err  error
}

func (b *Bind) tryUntilOneEnds(to URL, o *outgoing) try {
	ctx, cancel := context.WithTimeout(b.ctx, dialTimeout)
	defer cancel()
	for ended := make(chan try); ; {
		b.mu.Lock()
		dial, proof := o.dial, o.proof
		o.dial, o.proof = nil, nil
		b.mu.Unlock()
		go func() {
			began := time.Now()
			conn, err := b.connect(ctx, to, dial, proof)
			select {
			case ended <- try{conn, time.Since(began), err}:
			case <-ctx.Done():
				if err == nil {
					conn.CloseNow()
				}
			}
		}()
		select {
		case first := <-ended:
			return first
		case <-ctx.Done():
			return try{err: ctx.Err()}
		case <-time.After(tryGap):
		}
		b.mu.Lock()
		for o.failure = context.DeadlineExceeded; len(o.queue) > 0; { // a stranger may send only a few packets
			<-o.queue
		}
		b.mu.Unlock()
	}
}

// Failure says why the latest connection to an endpoint could not be made, if so.
func (b *Bind) Failure(to link.Endpoint) error {
	u, _ := to.(URL)
	b.mu.Lock()
	defer b.mu.Unlock()
	if o := b.dialled[u]; o != nil && o.failure != nil {
		return fmt.Errorf("this machine cannot connect to %s: %.300q", u, o.failure.Error()) // a server has chosen some of that text
	}
	return nil
}

// connect follows no redirect, so a card leads only where it says.
func (b *Bind) connect(ctx context.Context, to URL, early ...[]byte) (*ws.Conn, error) {
	header := http.Header{}
	for _, packet := range early {
		header.Add(dialHeader, base64.StdEncoding.EncodeToString(packet))
	}
	client := &http.Client{Transport: opener{b.proxy, &b.places}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	conn, _, err := ws.Dial(ctx, string(to), &ws.DialOptions{HTTPClient: client, HTTPHeader: header})
	if cause, ok := errors.AsType[*url.Error](err); ok {
		err = cause.Err
	}
	return conn, err
}

// An opener sends one request by the proxy that it names. Package http would ask an HTTP proxy to forward one that has no
// TLS, and few of them pass an upgrade on. So that gets a tunnel too, as RFC 6455 says.
type opener struct {
	proxy  func(*http.Request) (*url.URL, error)
	places *places
}

func (o opener) RoundTrip(r *http.Request) (*http.Response, error) {
	proxy, err := o.proxy(r)
	if err != nil {
		return nil, err
	}
	t := &http.Transport{Proxy: http.ProxyURL(proxy), DialContext: o.places.dial, MaxResponseHeaderBytes: longestHeader}
	defer t.CloseIdleConnections()
	if proxy != nil && proxy.Scheme == "http" && r.URL.Scheme == "http" {
		t.Proxy, t.DialContext = nil, func(_ context.Context, _, address string) (net.Conn, error) {
			return o.tunnel(r.Context(), proxy, address)
		}
	}
	return t.RoundTrip(r)
}

func (o opener) tunnel(ctx context.Context, proxy *url.URL, address string) (net.Conn, error) {
	conn, err := o.places.dial(ctx, "tcp", net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "80")))
	if err != nil {
		return nil, fmt.Errorf("the proxy: %w", err)
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if proxy.User != nil {
		password, _ := proxy.User.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(proxy.User.Username()+":"+password)))
	}
	var answer *http.Response
	if err = request.Write(conn); err == nil {
		answer, err = http.ReadResponse(bufio.NewReader(io.LimitReader(conn, longestHeader)), request) // the client speaks next, so no more is buffered
	}
	if err == nil && answer.StatusCode != http.StatusOK {
		err = errors.New(answer.Status)
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("the proxy: %w", err)
	}
	return conn, nil
}

package api

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
)

// tlsHandshake is the first byte of TLS, and of no HTTP.
const tlsHandshake = 22

// An eitherConn speaks TLS if its client begins with that, so that one port serves both phones and plain programs.
type eitherConn struct {
	net.Conn
	config  *tls.Config
	known   bool // the reader's own
	secured atomic.Pointer[tls.Conn]
}

func (c *eitherConn) Read(p []byte) (int, error) {
	if !c.known {
		first, err := peek(c.Conn.(syscall.Conn))
		if err != nil {
			return 0, err
		}
		if c.known = true; first == tlsHandshake {
			c.secured.Store(secured(c.Conn, c.config))
		}
	}
	return c.spoken().Read(p)
}

func (c *eitherConn) Write(p []byte) (int, error) { return c.spoken().Write(p) }
func (c *eitherConn) Close() error                { return c.spoken().Close() }

// CloseWrite lets net/http finish an answer to a request that it has not read.
func (c *eitherConn) CloseWrite() error {
	return c.spoken().(interface{ CloseWrite() error }).CloseWrite()
}

func (c *eitherConn) spoken() net.Conn {
	if secured := c.secured.Load(); secured != nil {
		return secured
	}
	return c.Conn
}

func secured(c net.Conn, config *tls.Config) *tls.Conn {
	if counted, ok := c.(*conn); ok {
		counted.begun = true // under TLS, a header's end cannot be seen
		counted.all.mu.Lock()
		counted.read = -freeHandshake
		counted.all.mu.Unlock()
	}
	return tls.Server(c, config)
}

// tlsWith has a connection begin its count anew after the handshake, which is no part of a header.
func tlsWith(certificate *tls.Certificate) *tls.Config {
	certificates := []tls.Certificate{*certificate}
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		counted, ok := hello.Conn.(*conn)
		return &tls.Config{Certificates: certificates, VerifyConnection: func(tls.ConnectionState) error {
			if ok {
				counted.rest()
			}
			return nil
		}}, nil
	}}
}

// peek gives 0 for a connection that has ended, as the next read finds.
func peek(c syscall.Conn) (byte, error) {
	var first [1]byte
	raw, err := c.SyscallConn()
	if err == nil {
		err = raw.Read(func(fd uintptr) bool {
			_, _, err := syscall.Recvfrom(int(fd), first[:], syscall.MSG_PEEK)
			return err != syscall.EAGAIN
		})
	}
	return first[0], err
}

// inTheClear reports whether a request came without TLS to a listener that takes both.
func inTheClear(r *http.Request) bool {
	c, either := r.Context().Value(connKey{}).(*eitherConn)
	return either && c.secured.Load() == nil
}

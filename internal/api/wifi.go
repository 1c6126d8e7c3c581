package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"log"
)

// ErrNoWiFi is a Backend's answer to a reload that has taken all else.
var ErrNoWiFi = errors.New("the node cannot serve the Wi-Fi as its settings say")

// ForWiFi returns a second server of the same node, which takes only limited tokens and none of the owner's calls.
// Its connections are counted apart, so that phones cannot shut the owner out.
func (s *Server) ForWiFi(ctx context.Context, certificate *tls.Certificate) *Server {
	wifi := newServer(ctx, s.wifiHandler, log.New(withoutHandshakes{s.ErrorLog}, "", 0))
	wifi.connections.halved = true
	if certificate != nil {
		wifi.tls = tlsWith(certificate)
	}
	return wifi
}

// OfferTLS has a server without TLS speak it with those clients that ask for it.
func (s *Server) OfferTLS(certificate *tls.Certificate) {
	s.tls, s.alsoPlain = tlsWith(certificate), true
}

// withoutHandshakes keeps failed handshakes out of a log, since anyone on the Wi-Fi can cause them.
type withoutHandshakes struct{ log *log.Logger }

func (w withoutHandshakes) Write(line []byte) (int, error) {
	if !bytes.HasPrefix(line, []byte("http: TLS handshake error")) {
		w.log.Printf("%s", line)
	}
	return len(line), nil
}

package api

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
)

func TestAHandshakeIsNoUnfinishedHeader(t *testing.T) {
	browser := &tls.Config{InsecureSkipVerify: true, NextProtos: slices.Repeat([]string{strings.Repeat("x", 99)}, 15)}
	for _, alsoPlain := range []bool{true, false} {
		tcp, err := net.Listen("tcp", "127.0.0.1:0")
		Check(t, err)
		server := newServer(t.Context(), http.NotFoundHandler(), nil)
		server.OfferTLS(folder.OwnCertificate(t.TempDir()))
		server.alsoPlain, server.ReadHeaderTimeout = alsoPlain, 0
		go server.Serve(tcp)
		defer server.Close()
		phones := make([]net.Conn, 200)
		for i := range phones {
			phones[i], err = tls.Dial("tcp", tcp.Addr().String(), browser)
			Check(t, err)
			defer phones[i].Close()
		}
		for i, phone := range phones {
			io.WriteString(phone, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
			if _, err := http.ReadResponse(bufio.NewReader(phone), nil); err != nil {
				t.Fatalf("phone %d: %v", i, err)
			}
		}
	}
}

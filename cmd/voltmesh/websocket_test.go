package main

import (
	"encoding/pem"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

// The home can reach the clinic only by TLS to a reverse proxy, until it is given the clinic's UDP address too.
func TestMailCrossesWebSocketAndReturnsToUDP(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	home, clinic, behind := enroll(authority, "home"), enroll(authority, "clinic"), freeAddress()
	clinic.refuses("listen-ws", "init", "clinic", "--listen-ws", "nowhere")
	clinic.do("init", "clinic", "--listen-ws", behind)
	clinic.refuses("other addresses", "init", "clinic", "--listen-ws", freeAddress())
	front := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: behind}))
	defer front.Close()
	roots, address := filepath.Join(t.TempDir(), "roots.pem"), "wss://"+front.Listener.Addr().String()+"/mesh"
	check(t, os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: front.Certificate().Raw}), 0o600))
	clinic.do("friend", "add", home.do("friend", "card"))
	clinic.edit(folder.SettingsFile, `address = "`+home.listen+`"`, "")
	home.do("friend", "add", clinic.do("friend", "card", "--address", freeAddress(), "--address", address))

	clinic.start()
	home.start("env", "SSL_CERT_FILE="+roots)
	for _, m := range []*member{clinic, home, nil} {
		home.do("send", "clinic", strings.Repeat("x", 30_000), "--wait", "--deadline", "1m")
		clinic.do("send", "home", "safe", "--wait", "--deadline", "1m")
		if got := home.status().Friends[0].Address; got != address {
			t.Fatalf("the link is at %s", got)
		}
		if m != nil {
			m.kill()
			m.start("env", "SSL_CERT_FILE="+roots)
		}
	}
	home.do("friend", "add", clinic.do("friend", "card", "--address", address, "--address", clinic.listen))
	eventually(t, "the link to move to UDP", func() bool {
		return home.status().Friends[0].Address == clinic.listen && clinic.status().Friends[0].Address == home.listen
	})
	home.do("send", "clinic", "again", "--wait", "--deadline", "1m")
}

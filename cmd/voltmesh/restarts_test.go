package main

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
)

// cutOnce is behind, and cuts the first answer to each call.
func (m *member) cutOnce() place {
	var cut sync.Map
	return m.behind(func(r *http.Request) bool { _, done := cut.LoadOrStore(r.URL.Path, true); return !done })
}

// behind returns a folder whose commands reach the node by a proxy, which loses the end of some answers.
func (m *member) behind(cuts func(*http.Request) bool) place {
	return m.proxied(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/healthz" || !cuts(r) {
			node.ServeHTTP(w, r)
			return
		}
		node.ServeHTTP(httptest.NewRecorder(), r)
		w.Header().Set("Content-Length", "100")
		w.Write([]byte("{"))
	})
}

// proxied returns a folder whose commands reach the node only by way of serve.
func (m *member) proxied(serve func(w http.ResponseWriter, r *http.Request, node http.Handler)) place {
	address, _, err := folder.Access(m.dir)
	check(m.t, err)
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, node) }))
	m.t.Cleanup(proxy.Close)
	desk := &member{place: place{m.t, m.t.TempDir()}}
	for _, file := range []string{folder.SettingsFile, "api.token"} {
		text, err := os.ReadFile(m.dir + "/" + file)
		check(m.t, err)
		check(m.t, os.WriteFile(desk.dir+"/"+file, text, 0o600))
	}
	desk.edit(folder.SettingsFile, address, proxy.Listener.Addr().(*net.TCPAddr).String())
	return desk.place
}

func TestWaitingCommandsOutlastAnAnswerThatIsCutShort(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	home, clinic := members[0], members[1]
	id := home.cutOnce().do("send", clinic.name, "insulin", "--wait")
	if state := home.cutOnce().do("sent", id, "--wait"); !strings.Contains(state, "delivered") {
		t.Errorf("got %q", state)
	}
	home.cutOnce().refuses("too late", "cancel", id, "--wait")
	clinic.expectInbox("node-0: insulin")

	home.cutOnce().refuses("may or may not have been taken", "send", clinic.name, "ice")
	reader, read := clinic.example(binary, "inbox", "--follow", "--dir", clinic.cutOnce().dir)
	check(t, reader.Start())
	t.Cleanup(func() { reader.Wait() })
	eventually(t, "both messages", func() bool { return read.String() == "node-0: insulin\nnode-0: ice\n" })

	home.kill()
	home.refuses("is not running", "send", clinic.name, "never", "--wait")
}

func TestAnInboxIsReadThoughAWholePageTakesTooLong(t *testing.T) {
	t.Parallel()
	m := line(t, 1)[0]
	m.do("send", m.name, "insulin")
	m.do("send", m.name, "ice")
	tunnel := m.behind(func(r *http.Request) bool { return r.URL.Path == "/v1/inbox" && !r.URL.Query().Has("limit") })
	if got := tunnel.do("inbox"); got != "node-0: insulin\nnode-0: ice" {
		t.Errorf("got %q", got)
	}
}

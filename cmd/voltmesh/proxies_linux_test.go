package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

const (
	tinyproxyConfig = "Listen 192.0.2.1\nPort 3128\nTimeout 600\nConnectPort 443\nBasicAuth home secret\nLogLevel Error\n"
	nginxConfig     = `daemon off; master_process off; user root; pid nginx.pid; error_log stderr;
events {}
http {
	access_log off;
	client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
	server {
		listen 443 ssl; ssl_certificate cert.pem; ssl_certificate_key key.pem;
		location /mesh {
			proxy_pass http://127.0.0.1:7119; proxy_http_version 1.1;
			proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade;
		}
	}
}`
)

// serve runs a program until kill is called or the test ends.
func (h *host) serve(args ...string) (kill func()) {
	server := h.command(args...)
	server.Stdout, server.Stderr = h.t.Output(), h.t.Output()
	check(h.t, server.Start())
	kill = sync.OnceFunc(func() { server.Process.Kill(); server.Wait() })
	h.t.Cleanup(kill)
	return kill
}

// The uplink drops all UDP and forwards nothing else either, and only it can look b's name up. So the one way is by its
// tinyproxy, and then by TLS to the nginx in front of b.
func TestNetworkWithNoUDPThroughTwoProxies(t *testing.T) {
	t.Parallel()
	needTools(t, "tinyproxy", "nginx", "openssl")
	home, uplink, public, dir := newHost(t), newHost(t), newHost(t), t.TempDir()
	cable("lan", home, "192.0.2.2/24", uplink, "192.0.2.1/24")
	cable("wan", uplink, "203.0.113.10/24", public, "203.0.113.1/24")
	home.shell("ip route add default via 192.0.2.1")
	uplink.shell("echo 0 >/proc/sys/net/ipv4/ip_forward; nft 'table inet wall { chain in { type filter hook prerouting priority 0; meta l4proto udp counter drop; }; }'")
	uplink.name("203.0.113.1 b.test")

	public.shell("cd %s; openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=b.test -addext subjectAltName=DNS:b.test", dir)
	tinyproxyFile, nginxFile := filepath.Join(dir, "tinyproxy.conf"), filepath.Join(dir, "nginx.conf")
	check(t, os.WriteFile(tinyproxyFile, []byte(tinyproxyConfig), 0o600))
	check(t, os.WriteFile(nginxFile, []byte(nginxConfig), 0o600))
	starts := []func() func(){
		func() func() { return uplink.serve("tinyproxy", "-d", "-c", tinyproxyFile) },
		func() func() { return public.serve("nginx", "-e", "stderr", "-p", dir, "-c", nginxFile) },
	}
	kills := []func(){starts[0](), starts[1]()}

	const url = "wss://b.test/mesh"
	home.env = []string{"HTTPS_PROXY=http://home:secret@192.0.2.1:3128", "NO_PROXY=", "no_proxy=", "SSL_CERT_FILE=" + filepath.Join(dir, "cert.pem")}
	a, b := residents(home, public, "203.0.113.1:7117 "+url)
	b.node.kill()
	b.node.do("init", "b", "--listen-ws", "127.0.0.1:7119")
	b.start()
	a.reaches(b, url)
	b.reaches(a, "websocket:127.0.0.1:")

	bothWays := map[resident]resident{a: b, b: a}
	for i, kill := range kills {
		kill()
		for from, to := range bothWays {
			from.do("send " + to.node.name + " first")
			from.do("send " + to.node.name + " second")
		}
		eventually(t, "the link to go down", func() bool { return !a.status().Friends[0].Up && !b.status().Friends[0].Up })
		if a.status().Mail.Unread+b.status().Mail.Unread > 0 {
			t.Fatal("mail crossed without the proxy")
		}
		starts[i]()
		for from, to := range bothWays {
			large := strings.Repeat("x", 30_000)
			from.do("send --wait " + to.node.name + " " + large)
			if got := to.do("inbox --ack"); got != fmt.Sprintf("%s: first\n%[1]s: second\n%[1]s: %s", from.node.name, large) {
				t.Errorf("the inbox of %s holds %d bytes: %.80q", to.node.name, len(got), got)
			}
		}
	}
	a.reaches(b, url)
	b.reaches(a, "websocket:127.0.0.1:")
	if strings.Contains(uplink.shell("nft list table inet wall"), "packets 0 ") {
		t.Error("no UDP was tried")
	}
}

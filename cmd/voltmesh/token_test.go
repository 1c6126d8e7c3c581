package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
)

// curl returns the status and then the body. The status is 000 if there is no answer.
func curl(t *testing.T, args ...string) string {
	out, _ := exec.CommandContext(t.Context(), "curl", append([]string{"-s", "--noproxy", "*", "-w", "%{http_code}"}, args...)...).Output()
	end := max(0, len(out)-3)
	return string(out[end:]) + " " + string(out[:end])
}

func expectCurl(t *testing.T, want string, args ...string) {
	t.Helper()
	if got := curl(t, args...); !strings.HasPrefix(got, want) {
		t.Errorf("curl %q: got %.300q, want %q", args, got, want)
	}
}

func (m *member) access() (address, token string) {
	address, token, err := folder.Access(m.dir)
	check(m.t, err)
	return address, token
}

func TestCurlWithLimitedTokens(t *testing.T) {
	t.Parallel()
	need(t, "curl")
	m := line(t, 1)[0]
	api, _ := m.access()
	sender, reader := m.do("token", "add", "Pump", "--can", "send"), m.do("token", "add", "screen", "--can", "metrics, Read")
	if got := m.do("token", "list"); got != "pump\tsend\nscreen\tread,metrics" {
		t.Errorf("the list is %q", got)
	}
	m.refuses("already a token", "token", "add", "pump", "--can", "admin")
	m.refuses("needs a right", "token", "add", "idle")
	m.refuses(`"write" is not a right`, "token", "add", "pen", "--can", "write")
	m.refuses("not a label", "token", "add", "../up", "--can", "send")
	m.refuses("no token called", "token", "revoke", "pen")

	expectCurl(t, "202", "--oauth2-bearer", sender, "-d", "low water", api+"/v1/send/"+m.name)
	expectCurl(t, `403 {"code":"forbidden"`, "--oauth2-bearer", sender, api+"/v1/inbox")
	expectCurl(t, `200 {"messages":[{`, "-u", "screen:"+reader, api+"/v1/inbox?wait=30s")
	m.do("inbox", "--ack")
	waiting := make(chan string)
	go func() { waiting <- curl(t, "-u", ":"+reader, api+"/v1/inbox?wait=1m") }()
	time.Sleep(300 * time.Millisecond)
	m.edit(folder.SettingsFile, "version =", "vresion =")
	m.do("token", "revoke", "screen")
	m.edit(folder.SettingsFile, "vresion =", "version =")
	if got := <-waiting; !strings.HasPrefix(got, `401 {"code":"unauthorized"`) {
		t.Errorf("the waiting call got %q", got)
	}

	m.kill()
	check(t, os.WriteFile(filepath.Join(m.dir, "token-damaged.toml"), []byte("can ="), 0o600))
	m.start()
	expectCurl(t, "401", "--oauth2-bearer", reader, api+"/v1/status")
	expectCurl(t, "202", "--oauth2-bearer", sender, "-d", "high water", api+"/v1/send/"+m.name)
	if kept, err := os.ReadFile(filepath.Join(m.dir, "token-pump.toml")); err != nil || strings.Contains(string(kept)+m.log.String(), sender) {
		t.Errorf("the secret is in its file or the log: %v", err)
	}
}

// writeCertificate makes a new one for loopback, which signs itself.
func writeCertificate(t *testing.T, certificatePath, keyPath string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour)}
	template.Subject.CommonName = "shelter"
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	check(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	check(t, errors.Join(err,
		os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600)))
}

func TestTheWiFiListenerRefusesTheOwner(t *testing.T) {
	t.Parallel()
	need(t, "curl")
	m, address := line(t, 2)[0], freeAddress()
	api, owner := m.access()
	before, err := folder.ReadText(filepath.Join(m.dir, folder.SettingsFile))
	check(t, err)
	m.refuses("free that address", "wifi", "on", "--address", api)
	m.do("token", "add", "meanwhile", "--can", "send")
	url := m.do("wifi", "on", "--address", address)
	phone, hint, err := m.try("", "token", "add", "phone", "--can", "send,read,metrics,admin")
	_, ticket, linked := strings.Cut(strings.TrimSpace(hint), "https://"+address+"/#token=")
	if err != nil || !linked || strings.Contains(hint, phone) {
		t.Errorf("got %q, %v", hint, err)
	}
	expectCurl(t, "200", "--insecure", "--oauth2-bearer", ticket, url+"v1/status")
	expectCurl(t, "200", "--insecure", "--oauth2-bearer", phone, url+"v1/status")
	url = "http://" + address + "/"
	expectCurl(t, "200 <!doctype", url)
	expectCurl(t, "401", url+"v1/status")
	expectCurl(t, "202", "--oauth2-bearer", phone, "-d", "safe", url+"v1/send/node-1")
	expectCurl(t, "403", "--oauth2-bearer", owner, url+"v1/inbox")
	expectCurl(t, "403", "--oauth2-bearer", phone, "-X", "DELETE", url+"v1/friends/node-1")
	expectCurl(t, "200", "--oauth2-bearer", phone, "-X", "POST", api+"/v1/reload")
	m.do("wifi", "off")
	expectCurl(t, "000", url)
	kept := `wifi_off = "` + address + `" # for the next "voltmesh wifi on"` + "\n"
	if after, _ := folder.ReadText(filepath.Join(m.dir, folder.SettingsFile)); strings.Replace(after, kept, "", 1) != before {
		t.Errorf("the settings are now:\n%s", after)
	}
}

func TestTheWiFiListenerHasTLSOrNothing(t *testing.T) {
	t.Parallel()
	need(t, "curl")
	m, address := line(t, 1)[0], freeAddress()
	certificate, key := filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	m.refuses("cert.pem", "wifi", "on", "--address", address, "--certificate", certificate, "--key", key)
	writeCertificate(t, certificate, key)
	m.do("wifi", "on", "--address", freeAddress(), "--certificate", certificate, "--key", key)
	url, phone := m.do("wifi", "on", "--address", address), m.do("token", "add", "phone", "--can", "metrics")
	status := []string{"--cacert", certificate, "--oauth2-bearer", phone, url + "v1/status", url + "page/main.js"}
	expectCurl(t, `200 {"name":"node-0"`, status...)
	expectCurl(t, "400", "http://"+address+"/healthz")
	m.do("wifi", "off")
	expectCurl(t, "000", status...)
	m.do("wifi", "on")
	expectCurl(t, "200", status...)

	writeCertificate(t, certificate, key) // as when it is renewed
	expectCurl(t, "000", status...)
	check(t, m.api.Reload(t.Context()))
	expectCurl(t, "200", status...)
	m.kill()
	m.start()
	expectCurl(t, "200", status...)

	m.kill()
	check(t, os.Remove(key))
	m.start()
	expectCurl(t, "000", "http://"+address+"/healthz")
	eventually(t, "the log to name the key", func() bool { return strings.Contains(m.log.String(), key) })
	if strings.Contains(m.log.String(), "handshake") {
		t.Error("strangers can fill the log")
	}
}

package main

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/apps/forward"
	"harborline.example/voltmesh/internal/host/folder"
)

func TestSkippingForAForwardTakesOnlyTheRefusedMessage(t *testing.T) {
	t.Parallel()
	var got lockedBuffer
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var item forward.Item
		if json.NewDecoder(r.Body).Decode(&item); item.Text == "too large" {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		} else {
			fmt.Fprintf(&got, "%s;", item.Text)
		}
	}))
	defer server.Close()
	office, home := officeAndHome(t)
	home.forwards("pager", "webhook = %q", server.URL)
	for _, text := range []string{"too large", "one", "two", "too large", "three"} {
		office.do("send", "home", text, "--wait")
	}
	eventually(t, "a warning", func() bool { return home.warns("forward_failing") })
	address, token := home.access()
	laptop := place{t, t.TempDir()}
	check(t, folder.Save(filepath.Join(laptop.dir, folder.SettingsFile), fmt.Sprintf("api = %q\n", address)))
	check(t, folder.Save(filepath.Join(laptop.dir, folder.TokenFile), token))
	if all := laptop.do("inbox", "--reader", "archive", "--ack"); strings.Count(all, "office: ") != 5 {
		t.Errorf("a reader that is no forward got %q", all)
	}
	laptop.do("inbox", "--reader", "pager", "--ack")
	got.awaits(t, "one;two;")
	eventually(t, "the next refusal", func() bool { return home.do("inbox", "--reader", "pager") == "office: too large\noffice: three" })
	home.edit(folder.SettingsFile, "webhook =", "webhock =")
	home.do("inbox", "--reader", "pager", "--ack")
	got.awaits(t, "one;two;three;")
}

func TestEmailReachesAServerThatWantsTLSAPasswordAndAFullGreeting(t *testing.T) {
	t.Parallel()
	python := filepath.Join(filepath.Dir(need(t, "aiosmtpd")), "python3")
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	certificate, file := certified.TLS.Certificates[0], filepath.Join(t.TempDir(), "pem")
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	check(t, err)
	check(t, os.WriteFile(file, append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})...), 0o600))
	office, home := officeAndHome(t)
	servers := map[string]*lockedBuffer{}
	for _, mechanism := range []string{"plain", "login"} {
		address := freeAddress()
		host, port, _ := net.SplitHostPort(address)
		servers[mechanism] = background(t, python, "testdata/strict_smtp.py", host, port, file, mechanism)
		home.forwards(mechanism, "smtp = 'smtp://node:secret@%s'\nto = 'desk@harborline.example'", address)
	}
	office.do("send", "home", "need insulin")
	for mechanism, out := range servers {
		out.awaits(t, "taken by "+mechanism)
	}
}

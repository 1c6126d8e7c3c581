package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/host/folder"
)

func TestACommandGivesTheTokenToNoOtherProgramOnThePort(t *testing.T) {
	t.Parallel()
	m, heard := line(t, 1)[0], new(lockedBuffer)
	address, token := m.access()
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Write(heard)
		io.WriteString(w, `{"ok":true}`)
	}))
	defer other.Close()
	m.edit(folder.SettingsFile, address, other.Listener.Addr().String())
	m.refuses("does not show", "status")
	m.kill()
	if m.refuses("restart it with this program", "status"); heard.String() == "" || strings.Contains(heard.String(), token) {
		t.Errorf("the other program heard %q", heard)
	}
	if _, said, _ := m.try("", "status"); strings.Contains(said, "not running") {
		t.Errorf("that may be a tunnel to an earlier release, but it says %q", said)
	}
}

func TestAMistakeInTheSettingsQuotesNoValue(t *testing.T) {
	t.Parallel()
	m := enroll(newAuthority(t), "home")
	for _, line := range []string{"smtp = “smtp://desk:Tr0ub4dor@mail.invalid”\n", "token = Tr0ub4dor\n", "token Tr0ub4dor=\n", "Tr0ub4dor\n"} {
		m.edit(folder.SettingsFile, "version =", line+"version =")
		if _, said, err := m.try("", "friend", "card"); err == nil || strings.Contains(said, "ub4dor") {
			t.Errorf("got %v, %s", err, said)
		}
		m.edit(folder.SettingsFile, line, "")
	}
}

func TestASetupCodeThatCrossedInTheClearGetsNoBackup(t *testing.T) {
	t.Parallel()
	n := prepare(t, "home")
	certificate := newAuthority(t).do("network", "enroll", n.request("home"))
	n.passphrase = "five random words are good"
	plain := n
	plain.page = strings.Replace(n.page, "https:", "http:", 1)
	plain.gets(http.StatusForbidden, "POST", "setup/join", certificate)
	n.gets(http.StatusForbidden, "POST", "setup/join", certificate)
	n.kill()
	n.switchOn()
	n.gets(http.StatusForbidden, "POST", "setup/join", certificate)
}

func TestASetupPageThatIsServedFollowsANewAddress(t *testing.T) {
	t.Parallel()
	old, address := prepare(t, "home"), freeAddress()
	n := old
	n.page, _, _ = strings.Cut(n.do("setup", "--address", address), "#")
	eventually(t, "the page", func() bool { status, _ := n.ask(n.code, "GET", "setup", ""); return status == 200 })
	old.gets(0, "GET", "setup", "")
	n.join(newAuthority(t).do("network", "enroll", n.request("home")))
	if wifi, err := folder.ReadWiFi(n.dir); wifi.Address != address {
		t.Errorf("it serves %q, %v", wifi.Address, err)
	}
}

func TestOneTokenCannotTakeAllOfTheWiFi(t *testing.T) {
	t.Parallel()
	m, address := line(t, 1)[0], freeAddress()
	m.do("wifi", "on", "--address", address)
	ana, bo := m.do("person", "add", "ana"), m.do("person", "add", "bo")
	for range api.MaxConnections / 2 {
		conn, err := net.Dial("tcp", address)
		check(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "GET /mail/json HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", ana)
		conn.Read(make([]byte, 1))
	}
	if code := codeOf(address, bo); code != http.StatusOK {
		t.Errorf("the other person gets %d", code)
	}
}

func TestARestoreIntoItsOwnFolderRevivesNoForward(t *testing.T) {
	t.Parallel()
	for _, running := range []bool{false, true} {
		m, backup := line(t, 2)[0], filepath.Join(t.TempDir(), "backup")
		table, _ := webhookTable(t, "old")
		m.edit(folder.SettingsFile, "[[friend]]", table+"[[friend]]")
		check(t, m.api.Reload(t.Context()))
		check(t, os.WriteFile(backup+".words", []byte("five random words are good"), 0o600))
		m.do("backup", backup, "--passphrase-file", backup+".words")
		m.edit(folder.SettingsFile, table, "")
		if check(t, m.api.Reload(t.Context())); !running {
			eventually(t, "the register", func() bool {
				text, _ := os.ReadFile(folder.Register(m.dir).Path)
				return strings.Contains(string(text), " 1 -")
			})
			m.kill()
		}
		check(t, os.Remove(filepath.Join(m.dir, folder.SettingsFile)))
		if m.do("restore", backup, "--passphrase-file", backup+".words"); running {
			check(t, m.api.Reload(t.Context()))
		} else {
			m.start()
		}
		eventually(t, "the forward to be refused", func() bool {
			status, notes, _ := m.try("", "status")
			return strings.Contains(status+notes, "sends nothing")
		})
	}
}

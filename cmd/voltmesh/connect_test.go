package main

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
)

func TestANodeProvesItselfToALimitedToken(t *testing.T) {
	t.Parallel()
	m, wifi := line(t, 1)[0], freeAddress()
	m.do("wifi", "on", "--address", wifi)
	own, owners := m.access()
	var token string
	fmt.Sscan(m.do("token", "add", "script", "--can", "send,read,metrics"), &token)
	for _, address := range []string{own, wifi} {
		laptop := t.TempDir()
		check(t, folder.Save(filepath.Join(laptop, folder.SettingsFile), fmt.Sprintf("api = %q\n", address)))
		check(t, folder.Save(filepath.Join(laptop, folder.TokenFile), token))
		c, err := openClient(laptop)
		check(t, err)
		_, err = c.Status(t.Context())
		check(t, err)
	}
	conn, err := net.Dial("tcp", wifi)
	check(t, err)
	defer conn.Close()
	if _, err := challenge(conn, wifi, owners); !errors.Is(err, errNoProof) {
		t.Errorf("for the owner's token, the Wi-Fi gives %v", err)
	}
}

package main

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

func TestOnlyNewTokensAndForwardsGetTheMailOfAHalfOpenNode(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members, image := line(t, 3), t.TempDir()
	live, m, dark := members[0], members[1], members[2]
	deleted, leaked := webhookTable(t, "pager")
	kept, got := webhookTable(t, "screen")
	settings := filepath.Join(m.dir, folder.SettingsFile)
	text, err := folder.ReadText(settings)
	check(t, errors.Join(err, folder.Save(settings, text+deleted+kept)))
	revoked, old := m.do("token", "add", "phone", "--can", "read,send"), m.do("token", "add", "kitchen", "--can", "read")
	base, ticket, _ := strings.Cut(m.do("page"), "#token=")
	eventually(t, "the copies", func() bool { return m.status().Mail.Covered })
	m.kill()
	check(t, os.CopyFS(image, os.DirFS(m.dir)))
	live.kill()
	m.start()
	m.edit(folder.SettingsFile, deleted, "")
	m.do("token", "revoke", "phone")
	m.do("send", dark.name, "all before this has its copy", "--wait")
	m.kill()
	dark.kill()
	live.start()
	m.runFrom(image)

	live.do("send", m.name, "the test is positive", "--wait")
	address, owners := m.access()
	fresh := m.do("token", "add", "tablet", "--can", "read")
	expect := func(codes map[string]int) {
		t.Helper()
		for token, want := range codes {
			if code := codeOf(address, token); code != want {
				t.Errorf("%s gets %d, want %d", token, code, want)
			}
		}
	}
	const waits = http.StatusServiceUnavailable
	expect(map[string]int{revoked: waits, old: waits, ticket: waits, fresh: http.StatusOK, owners: http.StatusOK})
	expectCurl(t, "503", "--oauth2-bearer", revoked, "-d", "a false alarm", base+"v1/send/"+live.name)
	expectCurl(t, "200", "--oauth2-bearer", old, base+"v1/bulletins")
	renamed, rung := webhookTable(t, "siren")
	m.edit(folder.SettingsFile, kept, kept+renamed)
	check(t, m.api.Reload(t.Context()))
	rung.awaits(t, "positive")
	eventually(t, "a warning of the others", func() bool { return m.hasWarning("forward_failing") })
	if got.String() != "" {
		t.Errorf("a forward from before the loss got %s", got)
	}

	dark.start()
	got.awaits(t, "positive")
	expect(map[string]int{revoked: http.StatusUnauthorized, old: http.StatusOK, ticket: http.StatusOK, fresh: http.StatusOK})
	if leaked.String() != "" {
		t.Errorf("the deleted forward got %s", leaked)
	}
}

package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/host/folder"
)

func TestAUsedLinkOpensNothingOnAnOldFolderThatIsCatchingUp(t *testing.T) {
	t.Parallel()
	members, image := line(t, 2), t.TempDir()
	m, friend := members[0], members[1]
	base, ticket, _ := strings.Cut(m.do("page"), "#token=")
	redeem := func(want, browser string) {
		t.Helper()
		expectCurl(t, want, "-X", "POST", "--oauth2-bearer", ticket, "-H", "Idempotency-Key: the claim of the "+browser, base+"v1/redeem")
	}
	m.kill()
	check(t, os.CopyFS(image, os.DirFS(m.dir)))
	m.start()
	eventually(t, "the start", func() bool { return m.status().Mail.CaughtUp })
	redeem("200", "first")
	check(t, m.api.Reload(t.Context())) // logs what is revoked
	m.do("send", friend.name, "all before this has its copy", "--wait")
	m.kill()
	friend.kill()
	m.runFrom(image)
	eventually(t, "it to answer", func() bool { _, err := m.api.Status(t.Context()); return err == nil })
	redeem("503", "second")
	expectCurl(t, "503", "--oauth2-bearer", ticket, base+"v1/status")
	friend.start()
	eventually(t, "the catch-up", func() bool { return m.status().Mail.CaughtUp })
	redeem("401", "second")
}

// The log has the record, but an ordinary start waits some seconds for a friend before it reads that.
func TestAUsedLinkGetsNoTokenFromAnOldRegisterWhileTheNodeStarts(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	m, friend := members[0], members[1]
	base, ticket, _ := strings.Cut(m.do("page"), "#token=")
	redeem := func(browser string) int {
		request, _ := http.NewRequestWithContext(t.Context(), "POST", base+"v1/redeem", nil)
		request.Header = http.Header{"Authorization": {"Bearer " + ticket}, "Idempotency-Key": {"the claim of the " + browser}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	eventually(t, "the start", func() bool { return m.status().Mail.CaughtUp })
	register := filepath.Join(m.dir, "revocations")
	old, err := os.ReadFile(register)
	check(t, err)
	if status := redeem("first"); status != http.StatusOK {
		t.Fatal(status)
	}
	check(t, m.api.Reload(t.Context())) // logs what is revoked
	m.do("send", friend.name, "all before this has its copy", "--wait")
	m.kill()
	friend.kill()
	check(t, os.WriteFile(register, old, 0o600))
	m.runAsItIs()
	eventually(t, "the refusal", func() bool {
		status := redeem("second")
		if status == http.StatusOK {
			t.Fatal("the link gave its token again")
		}
		return status == http.StatusUnauthorized
	})
}

func TestARouterThatRevocationsFillRefusesLinksAndTokensButNoRevocation(t *testing.T) {
	t.Parallel()
	m := line(t, 2)[0]
	redeem := func(want, link string) {
		t.Helper()
		base, ticket, _ := strings.Cut(link, "#token=")
		expectCurl(t, want, "-X", "POST", "--oauth2-bearer", ticket, "-H", "Idempotency-Key: the claim of a browser", base+"v1/redeem")
	}
	restart := func(memory string) {
		m.start("env", "GOMEMLIMIT="+memory)
		eventually(t, "the start", func() bool { return m.status().Mail.CaughtUp })
		check(t, m.api.Reload(t.Context())) // saves the register
	}
	phone, used := m.do("token", "add", "phone", "--can", "metrics"), m.do("page")
	redeem("200", used)
	m.kill()
	register := filepath.Join(m.dir, "revocations")
	text, err := os.ReadFile(register)
	check(t, err)
	var earlier []byte
	for i := range 8192 {
		earlier = fmt.Appendf(earlier, "%016x 1 -\n", i+1)
	}
	check(t, os.WriteFile(register, append(earlier, text...), 0o600))

	restart("26MiB")
	redeem("409", m.do("page"))
	redeem("200", used)
	if _, err := folder.AddToken(m.dir, "tablet", access.All); err == nil {
		t.Error("a token was added")
	}
	m.do("token", "revoke", "phone")
	base, _, _ := strings.Cut(used, "#")
	expectCurl(t, "401", "--oauth2-bearer", phone, base+"v1/status")

	m.kill()
	restart("64MiB")
	redeem("200", m.do("page"))
	m.do("token", "add", "tablet", "--can", "metrics")
}

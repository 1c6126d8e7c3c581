package main

import (
	"os"
	"strings"
	"testing"
)

func TestAUsedLinkGetsNoTokenFromAnOldFolderThatIsCatchingUp(t *testing.T) {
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
	friend.start()
	eventually(t, "the catch-up", func() bool { return m.status().Mail.CaughtUp })
	redeem("401", "second")
}

package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

// The stolen node runs throughout. Its second friend is off at first, and then goes back to a backup.
func TestStolenNodeIsReplacedAndThenRevoked(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	stolen, near, other, far := enroll(authority, "home"), enroll(authority, "near"), enroll(authority, "other"), enroll(authority, "far")
	for _, pair := range [][2]*member{{stolen, near}, {stolen, other}, {near, far}, {other, far}} {
		befriend(pair[0], pair[1])
	}
	backup, passphrase := filepath.Join(t.TempDir(), "backup"), passphraseFlag(t, "the right passphrase")
	other.do("backup", backup, passphrase)
	for _, m := range []*member{stolen, near, other, far} {
		m.start()
	}
	far.do("send", "home", "before", "--wait")
	stolen.do("send", "far", "from the old keys", "--wait")
	other.kill()

	home := &member{place: place{t, filepath.Join(t.TempDir(), "new")}, name: "home", listen: freeAddress()}
	request := home.do("init", "home", "--listen", home.listen, "--api", freeAddress())
	authority.refuses("--replace", "network", "enroll", request)
	home.do("join", authority.do("network", "enroll", request, "--replace"))
	t.Cleanup(home.kill)
	var err error
	home.api, err = client.Open(home.dir)
	check(t, err)
	befriend(home, near)
	home.do("friend", "add", other.do("friend", "card"))
	home.start()
	near.refuses("have lost the name", "friend", "add", stolen.do("friend", "card"))
	knows := func(m *member, words string) {
		eventually(t, m.name+" to have the notice", func() bool { return strings.Contains(m.log.String(), words) })
	}
	knows(far, "has given home to new keys")

	check(t, os.RemoveAll(other.dir))
	other.do("restore", backup, passphrase)
	other.start()
	home.awaitLink(other)
	far.do("send", "home", "after", "--wait")
	other.do("send", "home", "from the restored", "--wait")
	home.do("send", "far", "from the new keys", "--wait")
	home.expectInbox("far: after", "other: from the restored")
	far.expectInbox("home: from the old keys", "home: from the new keys")
	stolen.expectInbox("far: before")
	alone := func(m *member) {
		eventually(t, "its links to go", func() bool {
			return !slices.ContainsFunc(m.status().Friends, func(f client.FriendStatus) bool { return f.Up })
		})
	}
	alone(stolen)

	notice := authority.do("network", "revoke", "home")
	if names := authority.do("network", "list"); names != "far\nnear\nother" {
		t.Error(names)
	}
	far.kill()
	far.refuses(unchecked, "announce", notice)
	far.start()
	alone(home)
	eventually(t, "the notice to be saved", func() bool {
		text, _ := os.ReadFile(filepath.Join(near.dir, folder.DataDir, "notices"))
		return strings.Contains(string(text), notice)
	})
	stranger := newAuthority(t)
	enroll(stranger, "near")
	far.refuses("not signed by this node's network", "announce", stranger.do("network", "revoke", "near"))
}

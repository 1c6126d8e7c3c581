package main

import (
	"os"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

func TestThePhoneThatSetANodeUpCanGiveUpAFriendOnceItHasSignedInAgain(t *testing.T) {
	t.Parallel()
	n, authority := prepare(t, "home"), newAuthority(t)
	n.join(authority.do("network", "enroll", n.request("home")))
	eventually(t, "the node to run", func() bool { _, err := n.api.Status(t.Context()); return err == nil })
	gone := enroll(authority, "gone")
	gone.start()
	befriend(n.member, gone)
	n.do("send", gone.name, "hello", "--wait")
	gone.kill()
	n.kill()
	check(t, os.RemoveAll(n.data()))
	phone := n.api
	n.start()
	eventually(t, "the page to name the friend", func() bool {
		s, _ := phone.Status(t.Context())
		return s.Mail.Closed != nil && s.Mail.Closed.Behind && len(s.Mail.Closed.WaitingFor) == 1
	})
	key, err := os.ReadFile(filepath.Join(n.dir, folder.KeyFile))
	check(t, err)
	token := folder.NewToken()
	check(t, phone.SignIn(t.Context(), string(key), "", token))
	phone = client.New(n.page, token)
	phone.HTTP = pastTheWarning
	check(t, phone.GiveUp(t.Context(), gone.name))
}

func TestThePagesBackupBringsThePageBack(t *testing.T) {
	t.Parallel()
	n, spare, backup := prepare(t, "home"), place{t, t.TempDir()}, filepath.Join(t.TempDir(), "backup")
	n.passphrase = "five random words are good"
	check(t, os.WriteFile(backup, []byte(n.join(newAuthority(t).do("network", "enroll", n.request("home")))), 0o600))
	check(t, os.WriteFile(backup+".words", []byte(n.passphrase), 0o600))
	spare.do("restore", backup, "--passphrase-file", backup+".words")
	if restored, err := folder.Load(spare.dir); err != nil || "https://"+restored.WiFi.Address+"/" != n.page {
		t.Errorf("the page was at %s, and is restored at %q, %v", n.page, restored.WiFi.Address, err)
	}
}

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

func passphraseFlag(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "passphrase")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return "--passphrase-file=" + path
}

// The backup is older than all of the mail, and the new machine has another address.
func TestRuinedNodeIsReplaced(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	clinic, near, far, away := enroll(authority, "clinic"), enroll(authority, "near"), enroll(authority, "far"), enroll(authority, "away")
	befriend(clinic, near)
	befriend(clinic, far)
	befriend(far, away)
	file := filepath.Join(t.TempDir(), "clinic.backup")
	clinic.do("backup", file, passphraseFlag(t, "tide tables for caf\u00e9 owners\n"))
	for _, m := range []*member{clinic, near, far} {
		m.start()
	}
	clinic.awaitLink(near)
	clinic.awaitLink(far)
	near.do("send", "clinic", "read before", "--wait")
	clinic.do("inbox", "--ack")
	near.do("send", "clinic", "unread", "--wait")
	unsent := clinic.do("send", "away", "unsent")

	clinic.kill()
	check(t, os.RemoveAll(clinic.dir))
	meanwhile := near.do("send", "clinic", "sent to the ruin")

	clinic.dir = filepath.Join(t.TempDir(), "new")
	clinic.do("restore", file, passphraseFlag(t, "\ufefftide tables for cafe\u0301 owners\r\n"))
	clinic.edit(folder.SettingsFile, `listen = "`+clinic.listen, `listen = "`+freeAddress())
	clinic.start()
	away.start()
	near.do("sent", meanwhile, "--wait")
	clinic.expectInbox("near: unread", "near: sent to the ruin")
	clinic.do("sent", unsent, "--wait")
	clinic.do("send", "away", "back again", "--wait")
	away.expectInbox("clinic: unsent", "clinic: back again")
	if status := clinic.status(); status.Name != "clinic" || len(status.Warnings) > 0 {
		t.Errorf("the new machine says %+v", status)
	}
}

func TestKeeperThatTheBackupLacksStillHandsBackTheMail(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	a, b := enroll(authority, "a"), enroll(authority, "b")
	file, passphrase := filepath.Join(t.TempDir(), "backup"), passphraseFlag(t, "the right passphrase")
	a.do("backup", file, passphrase)
	befriend(a, b)
	a.start()
	b.start()
	b.do("send", "a", "unread", "--wait")
	a.kill()
	check(t, os.RemoveAll(a.dir))
	a.do("restore", file, passphrase)
	a.start()
	eventually(t, "the node to say what it lacks", func() bool {
		status := a.status()
		return !status.Mail.CaughtUp && strings.Contains(fmt.Sprint(status.Warnings), "no friend to ask")
	})
	befriend(a, b)
	a.expectInbox("b: unread")
}

func TestBackupOverwritesNoIdentity(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	a, b := enroll(authority, "a"), enroll(authority, "b")
	file, right, wrong := filepath.Join(t.TempDir(), "backup"), passphraseFlag(t, "the right passphrase"), passphraseFlag(t, "a wrong passphrase")
	a.refuses("--passphrase-file", "backup", file)
	a.refuses("at least 12", "backup", file, passphraseFlag(t, "short"))
	a.do("backup", file, right)
	check(t, os.Chmod(file, 0o644))
	if _, said, err := a.try("", "friend", "add", b.do("friend", "card")); err != nil || !strings.Contains(said, "voltmesh backup") {
		t.Errorf("friend add said %q, %v", said, err)
	}
	a.do("backup", file, right)
	if info, err := os.Stat(file); err != nil || info.Mode() != 0o600 {
		t.Errorf("the backup is %v, %v", info, err)
	}
	a.refuses("does not open it; it was left", "backup", file, wrong)
	b.refuses("another node, a", "backup", file, right)
	a.refuses("not a backup", "backup", filepath.Join(a.dir, folder.KeyFile), right)
	card := b.do("friend", "card")
	if b.refuses("already holds a node", "restore", file, right); b.do("friend", "card") != card {
		t.Error("b has changed")
	}
	fresh := place{t, filepath.Join(t.TempDir(), "fresh")}
	fresh.refuses("does not open it", "restore", file, wrong)
	fresh.do("restore", file, right)
	if fresh.do("friend", "list") != a.do("friend", "list") || fresh.do("friend", "card") != a.do("friend", "card") {
		t.Error("the restored node differs")
	}
}

func TestBackupStraightAfterInit(t *testing.T) {
	t.Parallel()
	first, second, passphrase := place{t, t.TempDir()}, place{t, t.TempDir()}, passphraseFlag(t, "the right passphrase")
	request, said, err := first.try("", "init", "a")
	if err != nil || !strings.Contains(said, "voltmesh backup") || strings.Contains(request, "\n") {
		t.Errorf("init printed %q and said %q, %v", request, said, err)
	}
	file := filepath.Join(t.TempDir(), "backup")
	check(t, os.WriteFile(file, []byte(first.do("backup", "-", passphrase)), 0o600))
	if second.do("restore", file, passphrase); second.do("init", "a") != request {
		t.Error("the restored node has another request")
	}
}

package main

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

const fiveWords = "five random words are good"

func TestRestoringInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	harbor, school := enroll(authority, "harbor"), enroll(authority, "school")
	befriend(harbor, school)
	browse(t, "restoring.test.js", map[string]*member{"harbor": harbor, "school": school, "home": prepare(t, "home").member}, authority, prepare(t, "spare").place)
}

func (m *member) friendNames() (names []string) {
	for _, f := range m.status().Friends {
		names = append(names, f.Name)
	}
	slices.Sort(names)
	return names
}

// A friend that is away keeps the restored node half open across a restart, so the restore must be remembered.
func TestARestoredHomeRegainsItsFriendsUnlessTheyWereRemoved(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	home, harbor := enroll(authority, "home"), enroll(authority, "harbor")
	later, removed, away := enroll(authority, "later"), enroll(authority, "removed"), enroll(authority, "away")
	befriend(home, harbor)
	home.start()
	backup, err := firstCall(true, func() (client.Backup, error) { return home.api.Backup(t.Context(), fiveWords) })
	check(t, err)
	harbor.start()
	for _, m := range []*member{later, removed, away} {
		befriend(home, m)
		befriend(harbor, m)
		m.start()
		home.awaitLink(m)
	}
	home.do("friend", "add", later.do("friend", "card"), "--kbit-s", "5000")
	home.do("friend", "remove", removed.name)
	for _, m := range []*member{harbor, later, away} {
		home.do("send", m.name, "all before this has its copy", "--wait")
	}
	home.kill()
	away.kill()

	spare := prepare(t, "spare")
	spare.passphrase = fiveWords
	plain := spare
	plain.page = strings.Replace(spare.page, "https:", "http:", 1)
	plain.gets(http.StatusForbidden, "POST", "setup/restore", backup.Text)
	if status, _ := spare.ask("wrong", "POST", "setup/restore", backup.Text); status != http.StatusUnauthorized {
		t.Errorf("a stranger got %d", status)
	}
	spare.gets(http.StatusBadRequest, "POST", "setup/restore", backup.Text[:300])
	spare.request("home")
	spare.gets(http.StatusConflict, "POST", "setup/restore", backup.Text)
	spare.gets(http.StatusOK, "DELETE", "setup", "")
	spare.gets(http.StatusOK, "POST", "setup/restore", backup.Text)
	spare.api = client.New(spare.page, phoneToken)
	spare.api.HTTP = pastTheWarning
	eventually(t, "the phone to send while the node is half open", func() bool {
		accepted, err := spare.api.Send(t.Context(), harbor.name, []byte("back"), client.SendOptions{})
		return err == nil && accepted.Partial
	})
	if status, _ := spare.ask(spare.code, "POST", "setup/restore", backup.Text); status != http.StatusUnauthorized {
		t.Errorf("the used code got %d", status)
	}
	spare.kill()
	spare.start()
	spare.do("friend", "add", away.do("friend", "card"))
	away.start()
	eventually(t, "the friends", func() bool { return spare.status().Mail.CaughtUp && !folder.MayLackFriends(spare.dir) })
	spare.awaitLink(later)
	settings, err := os.ReadFile(filepath.Join(spare.dir, folder.SettingsFile))
	if names := spare.friendNames(); !slices.Equal(names, []string{"away", "harbor", "later"}) || !strings.Contains(string(settings), "kbit_s = 5000") {
		t.Errorf("its friends are %v: %s, %v", names, settings, err)
	}
}

func TestAFriendThatWasTakenOutOfTheSettingsStaysOutAfterALostDisk(t *testing.T) {
	t.Parallel()
	members := line(t, 3)
	home, gone := members[1], members[2]
	home.do("send", gone.name, "all before this has its copy", "--wait")
	home.kill()
	home.do("friend", "remove", gone.name)
	check(t, errors.Join(os.Remove(filepath.Join(home.dir, "invitations.removed")), os.RemoveAll(filepath.Join(home.dir, folder.DataDir))))
	home.start()
	eventually(t, "the catch-up", func() bool { return home.status().Mail.CaughtUp })
	home.do("send", members[0].name, "it has looked at its friends", "--wait")
	if list := home.do("friend", "list"); strings.Contains(list, gone.name) {
		t.Error(list)
	}
}

// The node is stopped, so only the backup can know of the removal.
func TestAFriendThatWasRemovedBeforeTheBackupStaysOutAfterARestore(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := line(t, 3)
	home, gone := members[1], members[2]
	home.do("send", gone.name, "all before this has its copy", "--wait")
	home.kill()
	home.do("friend", "remove", gone.name)
	file, words := filepath.Join(t.TempDir(), "backup"), saved(t, fiveWords)
	home.do("backup", file, "--passphrase-file", words)
	check(t, os.RemoveAll(home.dir))
	home.do("restore", file, "--passphrase-file", words)
	home.start()
	eventually(t, "the friends", func() bool { return !folder.MayLackFriends(home.dir) })
	if list := home.do("friend", "list"); strings.Contains(list, gone.name) {
		t.Error(list)
	}
}

func TestOnlyAnOwnersTokenThatNobodyCouldOverhearMakesABackup(t *testing.T) {
	t.Parallel()
	n := prepare(t, "home")
	n.passphrase = fiveWords
	n.join(newAuthority(t).do("network", "enroll", n.request("home")))
	eventually(t, "the note of the first backup", func() bool { s, _ := n.api.Status(t.Context()); return len(s.Backups) == 1 })
	refused := func(page, token, words string) {
		t.Helper()
		c := client.New(page, token)
		c.HTTP = pastTheWarning
		if _, err := c.Backup(t.Context(), fiveWords); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
	refused(n.page, n.do("token", "add", "nearly", "--can", "send,read,metrics,friends,admin"), "only for the node's own token")
	backup, err := n.api.Backup(t.Context(), fiveWords)
	check(t, err)
	if opened, err := folder.OpenBackup(backup.Text, fiveWords); err != nil || opened.Name != "home" {
		t.Errorf("the backup is of %q, %v", opened.Name, err)
	}
	watched := filepath.Join(n.dir, "setup.watched")
	check(t, os.Rename(watched, watched+".away")) // as after a setup by v0.6
	refused(n.page, phoneToken, "version 0.7")
	check(t, os.Rename(watched+".away", watched))
	refused(strings.Replace(n.page, "https:", "http:", 1), phoneToken, "without https")
	n.kill()
	n.start()
	refused(n.page, phoneToken, "has been used without https")
	eventually(t, "the notes", func() bool { return strings.Count(n.do("status"), "\nbackup ") == 2 })
}

func TestANewFriendWaitsBehindNoLongListToBeLogged(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	home, harbor, later := enroll(authority, "home"), enroll(authority, "harbor"), enroll(authority, "later")
	befriend(home, harbor)
	for _, name := range []string{"ash", "birch", "cedar", "elm"} {
		befriend(home, enroll(authority, name))
	}
	home.start()
	harbor.start()
	home.awaitLink(harbor)
	befriend(home, later)
	settings, err := folder.Load(home.dir)
	check(t, err)
	address := settings.Friends[slices.IndexFunc(settings.Friends, func(f folder.Friend) bool { return f.Certificate.Name == "later" })].Address
	eventually(t, "the log to have the new friend's entry", func() bool {
		text, _ := os.ReadFile(filepath.Join(home.dir, home.ownLog()))
		return strings.Contains(string(text), address)
	})
}

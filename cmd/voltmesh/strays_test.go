package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/store"
)

func TestARestoredNodeKeepsTheCopiesOfAFriendThatItsBackupLacks(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	shelter, hub, home := enroll(authority, "shelter"), enroll(authority, "hub"), enroll(authority, "home")
	befriend(shelter, hub)
	shelter.start()
	hub.start()
	phrase, saved := passphraseFlag(t, "five random words go here"), filepath.Join(t.TempDir(), "backup")
	hub.do("backup", saved, phrase)
	befriend(hub, home)
	home.start()
	shelter.do("send", home.name, "unread", "--wait")
	eventually(t, "its copy", func() bool { return home.status().Mail.Covered })
	hub.kill()
	home.kill()
	check(t, os.RemoveAll(filepath.Join(home.dir, folder.DataDir)))
	hub.shell(`find . -maxdepth 1 -type f -delete`, hub)
	hub.do("restore", saved, phrase)
	for range 2 {
		hub.start()
		hub.awaitLink(shelter)
		hub.expectCleanStop()
	}
	befriend(hub, home)
	hub.start()
	home.start()
	eventually(t, "the catch-up", func() bool { return home.status().Mail.CaughtUp })
	home.expectInbox("shelter: unread")

	hub.do("friend", "remove", home.name)
	hub.do("announce", authority.do("network", "revoke", home.name))
	eventually(t, "a revocation to erase the copies", func() bool {
		files, _ := filepath.Glob(filepath.Join(hub.dir, folder.DataDir, store.DirName, home.name+".*"))
		return len(files) == 0
	})
}

func TestARestoreAtARunningNodeErasesNoNewerFriendsCopies(t *testing.T) {
	t.Parallel()
	for name, told := range map[string]bool{"it is told": true, "it ends before that": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			authority := newAuthority(t)
			shelter, hub, home := enroll(authority, "shelter"), enroll(authority, "hub"), enroll(authority, "home")
			befriend(shelter, hub)
			shelter.start()
			hub.start()
			backup, err := folder.NewBackup(hub.dir)
			check(t, err)
			phrase, saved := passphraseFlag(t, "five random words go here"), filepath.Join(t.TempDir(), "backup")
			hub.do("backup", saved, phrase)
			befriend(hub, home)
			home.start()
			shelter.do("send", home.name, "unread", "--wait")
			eventually(t, "its copy", func() bool { return home.status().Mail.Covered })
			home.kill()
			check(t, errors.Join(os.RemoveAll(home.data()), os.Remove(filepath.Join(hub.dir, folder.SettingsFile))))
			if !told {
				check(t, backup.Restore(hub.dir))
			} else if hub.do("restore", saved, phrase); !strings.Contains(hub.do("friend", "list"), home.name) {
				t.Error("the settings lack the newer friend")
			}
			hub.kill()
			hub.start()
			hub.awaitLink(shelter)
			befriend(hub, home)
			home.start()
			home.awaitCopies()
			home.expectInbox("shelter: unread")
		})
	}
}

package main

import (
	"os"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/internal/folder"
	"harborline.example/voltmesh/internal/store"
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
	eventually(t, "a removal to erase the copies", func() bool {
		files, _ := filepath.Glob(filepath.Join(hub.dir, folder.DataDir, store.DirName, home.name+".*"))
		return len(files) == 0
	})
}

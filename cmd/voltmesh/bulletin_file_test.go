package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
)

func TestBulletinsThatCannotBeReadAtAStartAreReadLater(t *testing.T) {
	t.Parallel()
	office, _ := senderAndHome(t)
	office.do("bulletin", "leave the shore")
	office.kill()
	path := filepath.Join(office.dir, folder.BulletinsFile)
	check(t, os.Rename(path, path+".aside"))
	check(t, os.Symlink(office.dir, path))
	office.start()
	check(t, os.Rename(path+".aside", path))
	office.expectBulletins("leave the shore")
}

func TestABulletinIsKeptInDataWhileTheFolderTakesNone(t *testing.T) {
	t.Parallel()
	office, _ := senderAndHome(t)
	path := filepath.Join(office.dir, folder.BulletinsFile)
	office.do("bulletin", "boil water")
	eventually(t, "the file to be out of use", func() bool { return os.Rename(path, path+".old") == nil && os.Mkdir(path, 0o700) == nil })
	office.do("bulletin", "leave the shore")
	office.kill()
	check(t, os.Remove(path))
	check(t, os.Rename(path+".old", path))
	office.start()
	office.expectBulletins("boil water", "leave the shore")
}

// The file has the time of day, which may have been set since the last change.
func TestBulletinsAreSavedAtAStop(t *testing.T) {
	t.Parallel()
	office, _ := senderAndHome(t)
	office.do("bulletin", "leave the shore")
	office.expectBulletins("leave the shore")
	check(t, os.Remove(filepath.Join(office.dir, folder.BulletinsFile)))
	check(t, office.end(syscall.SIGTERM))
	office.start()
	office.expectBulletins("leave the shore")
}

// The file may be outdated, if the disk failed before the stop.
func TestAStartGivesFriendsAMomentBeforeItShowsBulletins(t *testing.T) {
	t.Parallel()
	office, _ := senderAndHome(t)
	office.do("bulletin", "leave the shore")
	office.kill()
	began := time.Now()
	office.start()
	if office.expectBulletins("leave the shore"); time.Since(began) < 2*time.Second {
		t.Error("it did not wait")
	}
}

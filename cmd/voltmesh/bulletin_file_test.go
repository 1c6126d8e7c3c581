package main

import (
	"os"
	"path/filepath"
	"testing"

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

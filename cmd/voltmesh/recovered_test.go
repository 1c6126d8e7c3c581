package main

import (
	"os"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

func TestMailOnADiskThatComesBackIsShownAsRecovered(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	home, clinic := enroll(authority, "home-1"), enroll(authority, "clinic")
	befriend(home, clinic)
	open := func(members ...*member) {
		for _, m := range members {
			m.start()
		}
		eventually(t, "both to open", func() bool { return home.status().Mail.CaughtUp && clinic.status().Mail.CaughtUp })
	}
	open(home, clinic)
	home.do("send", "clinic", "older", "--wait")
	home.kill()
	clinic.kill()
	data, drawer := filepath.Join(clinic.dir, folder.DataDir), filepath.Join(clinic.dir, "drawer")
	check(t, os.Rename(data, drawer))
	check(t, os.RemoveAll(filepath.Join(home.dir, folder.DataDir)))
	open(home, clinic)
	home.do("send", "clinic", "newer", "--wait")
	if got := clinic.do("inbox", "--ack"); got != "home-1: newer" {
		t.Fatalf("without the disk it printed %q", got)
	}
	clinic.kill()
	check(t, os.RemoveAll(data))
	check(t, os.Rename(drawer, data))
	open(clinic)
	clinic.expectInbox("[recovered] home-1: older")
	if out, _, _ := clinic.try("", "inbox", "--exec", "echo $VOLTMESH_RECOVERED; false"); out != "true" {
		t.Errorf("a program was told %q", out)
	}
	home.kill()
	clinic.kill()
	browse(t, "recovered.test.js", map[string]*member{"home-1": home, "clinic": clinic})
}

package main

import (
	"os"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

func (m *member) startWithSlowBulletins(eachSave string) {
	m.start("strace", "-D", "-f", "-qq", "-o", os.DevNull, "-P", filepath.Join(m.dir, folder.BulletinsFile),
		"-e", "trace=/rename", "-e", "inject=/rename:delay_enter="+eachSave)
}

func TestWhatANodeHasShownOfBulletinsOutlivesACrash(t *testing.T) {
	t.Parallel()
	need(t, "strace")
	office, home := senderAndHome(t)
	crashOnSeeing := func(texts ...string) {
		home.startWithSlowBulletins("200ms")
		home.expectBulletins(texts...)
		home.kill()
		office.kill()
		home.start()
		if page, err := home.api.Bulletins(t.Context(), "", 0); err != nil || len(page.Bulletins) != len(texts) {
			t.Fatalf("it showed %q, and now has %v, %v", texts, page.InForce, err)
		}
		home.kill()
		office.start()
	}
	id := office.do("bulletin", "leave the shore")
	crashOnSeeing("leave the shore")
	office.do("bulletin", "--withdraw", id)
	crashOnSeeing()
}

func TestADiskThatHangsHidesNoBulletin(t *testing.T) {
	long.Test(t)
	t.Parallel()
	need(t, "strace")
	office, home := senderAndHome(t)
	office.do("bulletin", "leave the shore")
	home.startWithSlowBulletins("8s")
	home.expectBulletins("leave the shore")
	if _, err := os.Stat(filepath.Join(home.dir, folder.BulletinsFile)); err == nil {
		t.Error("it has waited for its disk")
	}
}

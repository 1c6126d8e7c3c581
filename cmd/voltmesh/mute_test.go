package main

import (
	"os"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

func TestMutingInABrowser(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	members := map[string]*member{"clinic": enroll(authority, "clinic")}
	for _, name := range []string{"home-1", "home-2"} {
		members[name] = enroll(authority, name)
		befriend(members["clinic"], members[name])
	}
	browse(t, "muting.test.js", members)
}

func TestAMuteIsOneReadersOwnAndOutlastsTheDisk(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	clinic, home := members[0], members[1]
	clinic.do("person", "add", "ana")
	home.do("person", "add", "ben")
	clinic.refuses("not a name", "mute", "no such name")
	clinic.do("mute", home.name)
	clinic.do("mute", "ben@"+home.name, "--person", "ana")
	for _, to := range []string{clinic.name, "ana@" + clinic.name} {
		home.do("send", to, "from the node", "--urgent", "--wait")
		home.do("send", to, "from ben", "--person", "ben", "--wait")
	}
	expect := func(want string, flags ...string) {
		t.Helper()
		eventually(t, "the muted messages "+want, func() bool {
			got := ""
			page, _ := clinic.api.Inbox(t.Context(), "", 0)
			if flags != nil {
				page, _ = clinic.api.For("ana").Inbox(t.Context(), "", 0)
			}
			for _, m := range page.Messages {
				got += describeMuted(m)
			}
			return got == want
		})
	}
	expect("muted,muted,")
	expect("rings,muted,", "ana")

	clinic.do("unmute", "ben@"+home.name, "--person", "ana")
	clinic.kill()
	check(t, os.RemoveAll(filepath.Join(clinic.dir, folder.DataDir)))
	clinic.start()
	expect("muted,muted,")
	expect("rings,rings,", "ana")
}

func describeMuted(m client.Message) string { return either(m.Muted, "muted,", "rings,") }

package main

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

// A copy that cannot take a link from the original is noticed by that friend, and otherwise by one of the two. Which
// it is depends on who leads each link, and so on the name.
func TestACloneIsReported(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, name := range []string{"right", "left", "clinic"} { // it leads both links, one, or none
		t.Run(name, func(t *testing.T) { t.Parallel(); testClone(t, name) })
	}
}

func testClone(t *testing.T, name string) {
	net := mesh(t, "home:quay home:mill quay:mill quay:"+name+" mill:"+name, nil)
	clinic := net[name]
	clinic.kill()
	twin := &member{place: place{t, t.TempDir()}, name: name, listen: freeAddress()}
	check(t, os.CopyFS(twin.dir, os.DirFS(clinic.dir)))
	api, _, err := folder.Access(clinic.dir)
	check(t, err)
	twin.edit(folder.SettingsFile, clinic.listen, twin.listen)
	twin.edit(folder.SettingsFile, api, freeAddress())
	twin.api, err = client.Open(twin.dir)
	check(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the twin:\n%s", twin.log.String())
		}
		twin.kill()
	})
	clinic.start()
	clinic.do("send", "home", "first", "--wait")
	twin.start()

	var stopped *member
	reports := func(m *member) bool {
		return strings.Contains(m.log.String(), "same key") && strings.Contains(m.do("status"), "same key")
	}
	eventually(t, "someone to notice", func() bool {
		for _, m := range []*member{clinic, twin} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			m.api.Send(ctx, "home", []byte("again"), client.SendOptions{})
			cancel()
			if m.warns("cloned") {
				stopped = m
			}
		}
		return stopped != nil || reports(net["quay"]) || reports(net["mill"])
	})
	if stopped != nil {
		stopped.says("cloned", "is running with the same key", "restart the other")
	}

	// The remedy that it gives works.
	clinic.kill()
	twin.kill()
	clinic.start()
	clinic.do("send", "home", "last", "--wait")
}

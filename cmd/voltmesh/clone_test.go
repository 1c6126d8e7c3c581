package main

import (
	"context"
	"os"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/folder"
)

func TestAClonedNodeSaysSo(t *testing.T) {
	t.Parallel()
	net := mesh(t, "home:left home:right left:right clinic:left clinic:right", nil)
	clinic := net["clinic"]
	clinic.kill()
	twin := &member{place: place{t, t.TempDir()}, name: "clinic", listen: freeAddress()}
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
	eventually(t, "one of the two to notice", func() bool {
		for _, m := range []*member{clinic, twin} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			m.api.Send(ctx, "home", []byte("again"), client.SendOptions{})
			cancel()
			if m.warns("cloned") {
				stopped = m
			}
		}
		return stopped != nil
	})
	stopped.says("cloned", "is running with the same key", "restart the other")

	// The remedy that it gives works.
	clinic.kill()
	twin.kill()
	clinic.start()
	clinic.do("send", "home", "last", "--wait")
}

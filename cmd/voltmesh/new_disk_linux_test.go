package main

import (
	"os/exec"
	"testing"

	"harborline.example/voltmesh/internal/long"
)

func TestANodeRelaysWhileItMayNotUseItsNewDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if err := exec.Command("unshare", "--mount", "setpriv", "--bounding-set=-all", "true").Run(); err != nil {
		t.Skip("it needs mounts of its own: ", err)
	}
	members := mesh(t, "shelter:hub hub:home", nil)
	hub := members["hub"]
	hub.kill()
	hub.start("unshare", "--mount", "sh", "-c", `mount -t tmpfs -o mode=555 disk "$0" && exec setpriv --inh-caps=-all --bounding-set=-all "$@"`, hub.data())
	hub.says("catching_up", "it may not use the disk at data/")
	members["shelter"].do("send", "home", "through the hub")
	members["home"].awaitUnread(1)
}

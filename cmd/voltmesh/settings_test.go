package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
)

func TestARunningNodeKeepsItsFriendsWhenItsSettingsAreLost(t *testing.T) {
	t.Parallel()
	nodes := line(t, 3)
	a, hub, b := nodes[0], nodes[1], nodes[2]
	before, err := folder.Load(hub.dir)
	check(t, err)
	list := hub.do("friend", "list")
	check(t, os.Remove(filepath.Join(hub.dir, folder.SettingsFile)))
	hub.do("init", hub.name, "--listen", before.Listen, "--api", before.API)
	hub.do("friend", "add", b.do("friend", "card", "--address", b.listen))
	if got, live := hub.do("friend", "list"), hub.status().Friends; got != list || len(live) != 2 {
		t.Fatalf("it has %d friends, and lists:\n%s", len(live), got)
	}
	hub.do("friend", "remove", a.name)
	if got, live := hub.do("friend", "list"), hub.status().Friends; strings.Contains(got, a.name) || len(live) != 1 {
		t.Errorf("after a removal it has %d friends, and lists:\n%s", len(live), got)
	}
}

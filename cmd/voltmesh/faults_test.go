package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/store"
	"harborline.example/voltmesh/internal/long"
)

// ownLog is the file of a node's own log, relative to its folder. These nodes have written too little for a second.
func (m *member) ownLog() string {
	dir := filepath.Join(folder.DataDir, store.DirName)
	files, err := filepath.Glob(filepath.Join(m.dir, dir, disk.Own+".*"))
	if err != nil || len(files) != 1 {
		m.t.Fatal(files, err)
	}
	return filepath.Join(dir, filepath.Base(files[0]))
}

func TestDamagedStoreIsRecoveredFromKeepers(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*member){
		"flipped bit": func(m *member) { m.edit(m.ownLog(), "need insulin", "need insulio") },
		"zeroed end": func(m *member) {
			path := filepath.Join(m.dir, m.ownLog())
			content, err := os.ReadFile(path)
			check(m.t, err)
			clear(content[strings.Index(string(content), "need insulin"):])
			check(m.t, os.WriteFile(path, content, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := line(t, 2)
			a, b := members[0], members[1]
			a.do("send", b.name, "need insulin", "--wait")
			b.kill()
			harm(b)
			b.start()
			a.do("send", b.name, "and water", "--wait")
			b.expectInbox("node-0: need insulin", "node-0: and water")
			if b.status().Store.Damage == "" || !strings.Contains(b.log.String(), "damaged") {
				t.Error("the damage was not reported")
			}
		})
	}
}

func TestStoreDamagedUnderARunningNode(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	a, b := members[0], members[1]
	a.do("send", b.name, "need insulin", "--wait")
	check(t, os.Truncate(filepath.Join(b.dir, b.ownLog()), 0))
	eventually(t, "the damage to be noticed", func() bool {
		if page, err := b.api.Inbox(t.Context(), "", 0); err == nil && len(page.Messages) != 1 {
			t.Fatalf("the inbox holds %d messages", len(page.Messages))
		}
		// It has the message in memory, so only a write can show the damage.
		b.api.Send(t.Context(), "nobody", nil, client.SendOptions{})
		return strings.Contains(b.log.String(), "the store is damaged")
	})
	a.do("send", b.name, "and water", "--wait")
	b.expectInbox("node-0: need insulin", "node-0: and water")
}

// Only b dials, and it knows a by a host name. Then b moves, as it does behind a NAT, and each side restarts.
func TestChangedAddress(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	a, b := enroll(authority, "a"), enroll(authority, "b")
	a.do("friend", "add", b.do("friend", "card"))
	a.edit(folder.SettingsFile, `address = "`+b.listen+`"`, "")
	b.do("friend", "add", a.do("friend", "card", "--address", strings.Replace(a.listen, "127.0.0.1", "localhost", 1)))
	a.start()
	b.start()
	a.do("send", "b", "one", "--wait")

	b.kill()
	moved := freeAddress()
	b.edit(folder.SettingsFile, b.listen, moved)
	b.start()
	a.do("send", "b", "two", "--wait")
	if got := a.status().Friends[0].Address; got != moved {
		t.Errorf("a has b at %s, not %s", got, moved)
	}

	a.kill()
	a.start()
	a.do("send", "b", "three", "--wait")

	// Now a moves, and b's owner edits the settings by hand.
	a.kill()
	moved = freeAddress()
	a.edit(folder.SettingsFile, a.listen, moved)
	a.start()
	b.edit(folder.SettingsFile, strings.Replace(a.listen, "127.0.0.1", "localhost", 1), moved)
	check(t, b.process.Process.Signal(syscall.SIGHUP))
	a.awaitLink(b)
	a.do("send", "b", "four", "--wait")
	b.expectInbox("a: one", "a: two", "a: three", "a: four")
}
